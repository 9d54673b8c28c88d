# A restore had no step if only a learner held the newest data

**Found by** a model tester of membership changes (membership-9).

**Symptom.** `accept-loss` refused because of the learner, and `diagnose` referred to itself.

**Cause.** `diagnose` chose the store to copy among the voters.

**Fix.** It asks the learners too. With a copy of that store the voters continue without a loss. It costs one call for each learner of a halted committee.

**Test.** `TestLearnerWithTheNewestDataIsTheSource`.
