# An accepted loss revived records that an earlier one had voided

**Found by** random operator steps from the runbooks on real processes, with the checks of an independent model tester.

**Symptom.** Generation 4 had kept 59 records. Six losses later, an old backup was restored, and `accept-loss` reported that it kept the first 61. The decision that had been at index 59 since generation 4 was gone. In a reduced case, a voided decision was readable again in its place, also with the previous release.

**Cause.** An acceptance named only its own commit, and replaced the one before it. A backup that ended below the newest accepted commit therefore looked like a prefix of the current log, even if an earlier loss had voided its last records.

**Fix.** Each acceptance lists, under its signatures, how many records each earlier one inherited. A halted node reports the generation of its log. The draft counts the records beyond the smallest size that a later generation inherited, and every endorser checks that count. `accept-loss` refuses unless it is 0.

A node cannot take its store back to the last common commit, because the snapshots and blocks before it are pruned. An unconditional refusal would thus lose the only copy of the valid records. With `--keep-void-records` the admin keeps both, and the output counts them separately.

**Cost.** Each loss adds about 40 bytes to all later acceptances. An acceptance of an earlier release lists no predecessors, so all records of a backup that is two generations older count as void.

**Later change.** [A backup of the discarded side of a fork](backup-of-a-discarded-fork.md) passed this check, so a comparison of roots has replaced the list of sizes.

**Tests.** `TestVoidRecordsAreKeptOnlyOnRequest` in `internal/cli/admin`, `TestDraftCountsTheVoidRecordsOfARestoredBackup` in `internal/sim/clustersim`, and `TestDraftCountsTheRecordsThatAnyEarlierLossHasVoided` in `internal/protocol/epochchain`.
