# A witness that was never created hides a rollback (open)

**Found by** an independent model tester of the fix for [a discarded rollback](bug-restart-discards-detected-rollback.md).

**Symptom.** Five of 13 nodes were upgraded with read-only directories, against the upgrade steps and their `/readyz`. After a full stop, their data volumes returned to snapshots from before the upgrade,
and the other holders of a saved claim stayed down. A second gateway got a denial for that approved claim.

**Cause.** A start tests the directory only by rewriting an existing `witness.json`. A store without a marker and without that file passes for one that has just been upgraded.

**Fix left to try.** Create a temporary file if there is no witness, and count the store as restored if that fails. The tester's case passed once with that change. Its effect on new clusters and on upgrades is untested.

**Test.** `TestUpgradedStoreCountsAsRestoredIfNoWitnessCanBeCreated` in `internal/node` is expected to fail.
