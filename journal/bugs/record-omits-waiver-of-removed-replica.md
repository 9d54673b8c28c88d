# A payment did not name the waiver of a removed replica

**Found by** an independent tester of payments (payments-5).

**Symptom.** A retry was paid only because the dissent of a removed replica was waived, and its record had no `waived`.

**Cause.** The list covered the voters of the commit, and not those of the aborts that it repeats.

**Fix** (rules version 6). It covers the ballots of all attempts.

**Cost.** An audit bundle cannot prove that the additional waivers of a retry were needed.

**Test.** `TestRetryNamesTheWaiverOfARemovedReplica`.
