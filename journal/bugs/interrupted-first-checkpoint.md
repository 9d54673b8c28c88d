# `restore` had no step past an interrupted first checkpoint

**Found by** a model tester of the restore fixes (restore-5).

**Symptom.** After two losses of a cluster without an archived snapshot, `restore` said only that the checkpoint of generation 1 was missing. Generation 0 had every payment.

**Cause.** The archiver had written `backfill.json` and not the checkpoint. Without an earlier snapshot, that state equals the loss of a published checkpoint, so `restore` must refuse.

**Fix.** The error names the object to delete if the checkpoint was never written. `accept-loss` still refuses if a gateway has shown later payments.
A marker after the first checkpoint was rejected: existing archives lack it, and whatever loses the checkpoint can lose it too. The step stays manual.

**Test.** `TestRestoreNamesTheStepPastAnInterruptedFirstCheckpoint`.
