# `archive verify --extends` refuses a whole bucket after a change of keys

**Found by** the [archive simulation](../archive-simulation.md), in one run of seed 33 of its first version.

**Symptom.** With a result that was read after a change of the voters, the command called the bucket stale: "the checkpoint is of epoch 6, whose keys are not proven". That lasted until the next record.

**Cause.** The new epoch signs the same log again, and the archiver publishes only a longer one. The bucket had the epoch's record, and the check ignored it.

**Fix.** The check takes the keys from a final epoch record, with the function that `restore` already used. It reads one more bundle.

**Test.** `TestArchiveExtendsTheCheckpointOfAnEpochWithoutRecords` in `internal/sim/archivesim`.
