# A witness that could not be saved hid every later rollback

**Found by** an independent model tester, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** Two of four nodes could not write `witness.json`, and only logged that. They were later rolled back to emulated volume snapshots, counted as intact, and a saved claim got a conflicting certificate.

**Cause.** A failed save leaves the same files as a power loss during that save, for as long as it fails.

**Fix.** When the save of a new checkpoint has failed twice, the node confirms the highest possible sequence in its store. The store and its snapshots then count as restored until a save succeeds, and `/readyz` names the fault.
The node also rewrites the file at each start. If that fails, the store counts as restored until the node has recovered, [also after a restart](restart-discards-detected-rollback.md).
Stopping the node was rejected, because one wrong permission or full system volume on all machines would stop a cluster whose data is intact.

**Cost.** After a full stop, a marked node counts toward f together with the dead ones, even once its directory is repaired: its files equal those of a rollback. Beyond f, the cluster needs another node or `accept-loss`, which keeps every record of the running nodes.
A snapshot from between the last save and the mark stays undetected if the directory is repaired between the stop and the first start on that snapshot, as any snapshot from after the last save does.

**Tests.** `TestStoreCountsAsRestoredWhileTheTrustedCheckpointIsNotSaved` and `TestRestoreDetectedByUnwritableTrustedCheckpointPersistsAcrossRestarts` in `internal/node`.
