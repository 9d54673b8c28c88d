# A backup of the discarded side of a fork passed for the kept log

**Found by** the model that fixed [the revival of void records](accepted-loss-revives-void-records.md), by reading the fix.

**Symptom.** A fork was repaired, all data of the kept side was then lost, and a backup of the discarded side was restored. If it had fewer records than the repair had kept, `accept-loss` counted them all as kept. If it had more, the command refused, but counted void records only from the kept size.

**Cause.** The count compared sizes, which cannot tell a prefix from another log.

**Fix.** Only the root of the last accepted log proves records of an earlier generation. A halted node reports whether its log has that root at that size. If so, only its further records count as void, and otherwise all do.
The command says that they "cannot be proved", and keeps them with `--keep-void-records`. Acceptances no longer list the sizes of their predecessors.

**Cost.** An ordinary backup with fewer records than an earlier loss has kept now needs the flag too, and none of its records count as kept, although all stay. An exact answer needs a consistency proof, whose hashes are lost with the records.
If a repair started no generation, nothing records which side was chosen, and a backup of either side is accepted like any old backup.

**Tests.** `TestShorterBackupOfADiscardedForkCountsAsVoid` in `internal/protocol/epochchain`, and `TestDraftCountsTheVoidRecordsOfARestoredBackup` in `internal/sim/clustersim`.
