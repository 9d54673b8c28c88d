# A node that an activation had stopped refused its upgrade

**Found by** an independent model tester of the operator's tools.

**Symptom.** After `activate-rules` stopped an old node under load, the new release exited with `the replay would overwrite record`.

**Cause.** An activation takes effect within its commit. The old release stores the rest of that commit under its own rules before it stops, and the replay derives other records.

**Fix.** Released binaries already write those records, so the replay must accept them. It may replace the records after an activation that the node has never signed. A release that lacks the rules signs none.

**Cost.** For those records, only the comparison with certified checkpoints detects a faulty replay.

**Test.** `TestReplayReplacesOnlyTheRecordsAfterAnUnsignedActivation` in `internal/core/ledger`.
