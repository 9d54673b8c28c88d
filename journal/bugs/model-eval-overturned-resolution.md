# `model eval` scored against a resolution that was itself overturned

**Found by** an independent model tester of the commands.

**Symptom.** All four families were reported to share an error on a claim on which the appeal had confirmed them.

**Cause.** The first resolution after the decision was taken as the right answer.

**Fix.** The last one with the same terms is.

**Cost.** None is known.

**Test.** `TestLastResolutionIsTheGroundTruth` in `internal/cli/evaluation`.
