# A snapshot of the data volume counted as intact

**Found by** an independent model tester of the core fixes.

**Symptom.** All nodes were killed just after a decision, and f+1 returned to old snapshots of their data volumes. The holders of the decision stayed down. The nodes became ready, and a second gateway got a conflicting certificate.

**Cause.** A snapshot preserves the store's marker, so the nodes reported no restore. They only had to reach the checkpoint in `witness.json`, which lags by up to 1 s, and lagging peers supplied it.

**Fix.** Each write of `witness.json` has a sequence number, which the node first syncs to the store. No crash leaves the store with the lower number, so such a store is durably marked as restored. A comparison of log sizes would not do, because a power loss can also leave the log behind the saved checkpoint.

**Cost.** A busy node makes two more fsyncs a second on its data volume. A snapshot from after the last write of `witness.json` remains undetected, like one of the whole machine.

**Test.** `TestVolumeSnapshotCountsAsRestoredAndPowerLossDoesNot` in `internal/node`.
