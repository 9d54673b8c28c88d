# A site loss just after a removal aborted claims in flight

**Found by** `TestMembershipChangesUnderLoad`, which failed 7 of 10 runs under rules version 6. No release had it.

**Symptom.** Sixteen voters shrank to thirteen, and three more nodes died within seconds. A claim on which all models agreed expired.

**Cause.** An attempt now keeps the voters of its admission, so that claim needed 11 of 16, and had 10. The command returned at once, although its new fault limit did not hold for such attempts yet.

**Fix.** A command that removes voters waits for one answer window while claims are undecided. The test is unchanged.

**Limit.** Faults within that window still count on top of the removal. They cause an abort, which `quorate retry` repairs, and never a payment.
