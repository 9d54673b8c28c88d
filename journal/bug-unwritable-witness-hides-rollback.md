# A witness that could not be saved hid every later rollback

**Found by** an independent model tester, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** Two of four nodes could not write `witness.json`, and only logged that. They were later rolled back to emulated volume snapshots, counted as intact, and a saved claim got a conflicting certificate.

**Cause.** A failed save leaves the same files as a power loss during that save, for as long as it fails.

**Fix.** After a failed save the node confirms the highest possible sequence in its store, so the store and its snapshots count as restored until a save succeeds. It also rewrites the file at each start, and counts as restored if that fails.
Stopping the node was rejected, because one wrong permission or full system volume on all machines would stop a cluster whose data is intact.

**Cost.** After a full stop, more than f such nodes need all nodes and client keys. A snapshot from between the last save and the first failure stays undetected if the directory is repaired only while the node is stopped, as any snapshot from after the last save does.

**Test.** `TestStoreCountsAsRestoredWhileTheWitnessIsNotSaved` in `internal/node`.
