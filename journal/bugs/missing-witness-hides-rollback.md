# A witness that was never created hid a rollback

**Found by** an independent model tester of the fix for [a discarded rollback](restart-discards-detected-rollback.md).

**Symptom.** Five of 13 nodes were upgraded with read-only directories, against the upgrade steps and their `/readyz`. After a full stop, their data volumes returned to snapshots from before the upgrade,
and the other holders of a saved claim stayed down. A second gateway got a denial for that approved claim.

**Cause.** A start tested the directory only by rewriting an existing `witness.json`. A store without a marker and without that file passed for one that had just been upgraded.
Likewise, a `first-start` file that a read-only directory had preserved made a used store pass for a new one after the repair.

**Fix.** Without a witness, the start writes a temporary file, and durably counts the store as restored if that fails. `first-start` counts only beside a store that has never tried to save a witness.

**Cost.** If more than f nodes are upgraded with read-only directories during a full stop, the cluster waits for all nodes and client keys.
A directory that is repaired before the first start after the rollback still hides it: all files then equal those before the upgrade, as after a snapshot of the whole machine.

**Tests.** `TestUpgradedStoreCountsAsRestoredIfNoTrustedCheckpointCanBeCreated` and `TestFirstStartFileDoesNotApplyToAStoreThatHasRun` in `internal/node`.
