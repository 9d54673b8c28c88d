# A restart discarded a detected rollback

**Found by** an independent model tester who read the fix for [an unwritable witness](unwritable-witness-hides-rollback.md).

**Symptom.** The data volumes of f+1 nodes were rolled back while their key directories were read-only, and the nodes halted. As `/readyz` advised, the operator made the directories writable and restarted the nodes.
They counted as intact, and a second gateway got a denial for an approved claim.

**Cause.** A regression. So that an intact node could continue after such a repair, a failed write of `witness.json` at the start was recorded only in memory. The files of that node equal those of one that was rolled back.

**Fix.** The failed write durably invalidates the store's marker, which only a completed recovery writes again. `/readyz` still names the fault, and no longer advises a restart.

**Cost.** Availability. An intact node whose key volume is full or read-only at one start counts as restored, even after the repair. If fewer than a quorum of intact nodes remain after a full stop,
the cluster halts until enough intact nodes start, all nodes and client keys have shown their checkpoints, or the admin runs `accept-loss`.

**Test.** `TestRestoreDetectedByUnwritableTrustedCheckpointPersistsAcrossRestarts` in `internal/node`. It replaces a test that asserted the unsafe result.
