# Equal key changes on both sides of a fork passed the guard

**Found by** an independent model tester of the restore fixes.

**Symptom.** Both sides had run the same `set-admins`, and the operator left the epoch files in place. `accept-loss` succeeded, and the kept node halted with `is not part of log generation 1`.

**Cause.** The guard compared the keys of the last epoch, and not the records and checkpoints of the epochs.

**Fix.** A node describes and endorses no acceptance unless each epoch record of its log equals the certified one, apart from its time. The log must also include each of those certificates' checkpoints that is of the current generation, which covers rules versions whose records have no log root.

**Cost.** A halted node reads its epoch records for each draft.

**Test.** `TestEqualKeyChangeOfTheDiscardedSideOfAForkIsNotAccepted` in `internal/sim/clustersim`, under rules versions 3 and 4.
