# A volume snapshot beside an older node directory counts as intact (open)

**Found by** an independent model tester of the restore fixes.

**Symptom.** Five of 13 machines were rebuilt from a snapshot of the data volume and an older backup of the node directory. The nodes with the newest records stayed down.
A second gateway submitted a saved claim again, and got a conflicting certificate. With empty volumes, the nodes halted instead. The snapshot was emulated by keeping the marker's inode.

**Cause.** A node accepts any store whose sequence is above that of `witness.json`, because a crash between the two writes leaves such a state.

**Fix left to try.** Let the store also record the last sequence that `witness.json` is known to hold, and treat a lower one as a restore.

**Test.** `TestVolumeSnapshotBesideAnOlderWitnessCountsAsRestored` in `internal/node` is expected to fail.
