# A node with data of format 1 could not join migrated peers

**Found by** two independent model testers of the operator's tools.

**Symptom.** A restored node exited after its peers had had new disks. A node that had missed a replacement before the upgrade exited with `checkpoint is of epoch 1, not 0`.

**Cause.** The node needed the note of the migration from f+1 peers, and a state transfer does not copy it. It also assembled notes of an epoch whose keys it lacked.

**Fix.** It assembles only notes of its own epoch. If it gets no note, and f+1 peers are ready on a migrated log that includes its checkpoint, it moves its store to `store.corrupt` and recovers like an empty node. That store is deleted only if the recovered log extends it.

**Cost.** Such a node fetches the whole log. Its peers must run this release.

**Test.** `TestNodeOfFormat1JoinsPeersThatLackTheNoteOfTheMigration` and `TestNodeThatMissedAnEpochAssemblesNoNote` under `internal/migration`.
