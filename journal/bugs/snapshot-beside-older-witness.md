# A volume snapshot beside an older node directory counted as intact

**Found by** an independent model tester of the restore fixes.

**Symptom.** Five of 13 machines were rebuilt from a snapshot of the data volume and an older backup of the node directory. The nodes with the newest records stayed down.
A second gateway submitted a saved claim again, and got a conflicting certificate. With empty volumes, the nodes halted instead. The snapshot was emulated by keeping the marker's inode.

**Cause.** A node accepted any store whose sequence was above that of `witness.json`, because a crash between the two writes leaves such a state.

**Fix.** Once `witness.json` is durable, the node confirms its sequence in the store. Every crash leaves that file between the confirmed and the announced sequence, so any other value, or a missing file,
marks the store as restored. A store of an earlier release has confirmed nothing, and passes.

**Cost.** A busy node makes two more fsyncs a second on its data volume. A node whose `witness.json` alone was restored or deleted counts as restored until it is ready.
A snapshot with the `witness.json` of the same time remains undetected, like one of the whole machine.

**Tests.** `TestVolumeSnapshotBesideAnOlderTrustedCheckpointCountsAsRestored` and `TestRepeatedPowerLossDuringASaveIsNoRestore` in `internal/node`.
