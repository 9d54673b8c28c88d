# A commit kept waiting after the waiver of its dissenter had ended

**Found by** seed 179 of the simulation with membership changes, after other fixes had changed its schedule.

**Symptom.** A commit had a waived denial, an abstention of another family and a missing ballot. After `remove-waiver` no ballot could release it, but it stayed out of the review queue until that ballot or the release timeout.

**Cause.** Only the start of a waiver made the ledger review the open commits.

**Fix.** Under rules version 6 its end does too, as does that of an exclusion.

**Test.** `TestEndOfAWaiverQueuesTheCommitThatNoMissingBallotCanRelease`.
