# A fork's repair mixed the epochs of both sides

**Found by** an independent model tester of the restore fixes.

**Symptom.** Each side of a fork had added an admin. After the runbook's repair, the kept side's node halted, and the others refused both new admins.

**Cause.** The emptied nodes imported the kept log, but kept the discarded side's `epochs-N.jsonl`. Nothing compared the two, so connections were checked against one set of admins and commands against the other.

**Fix.** A node describes and endorses no acceptance if its epoch certificates give its log's epoch other replicas or admins than the log does. The command's error names the runbook's new procedure, which also moves the discarded side's epochs away. The node does not drop them by itself, because a log that retired keys have signed could then undo a key change.

**Cost.** The operator moves one more file on each machine of the discarded side, and repeats that side's key changes.

**Test.** `TestLogOfOneSideOfAForkIsNotAcceptedWithTheEpochsOfTheOther` in `internal/sim/clustersim`.
