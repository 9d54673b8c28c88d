# A backup of the discarded side of a fork can pass for the kept log

**Open.** **Found by** the model that fixed [the revival of void records](bug-accepted-loss-revives-void-records.md), by reading the fix.

**Symptom.** A fork is repaired, all data of the kept side is then lost, and a backup of the discarded side is restored. If it has fewer records than the repair kept, `accept-loss` counts them all as kept. If it has more, the command refuses, but counts void records only from the kept size.

**Cause.** Only the size and root of the kept log are left. They cannot tell a prefix from another shorter log.

**Why it is open.** An exact test needs the hash of every kept record, which no bounded acceptance can carry. Counting every shorter backup as void would refuse each ordinary older backup too. The acceptance cannot limit that to forks, because the kept side's nodes need never have seen the other side. The runbook says to label the discarded side's backups.

**Fix left to try.** Yes, a conservative one, which was not built: `countVoidRecords` counts every log of an earlier generation as void unless it has the kept root. Each ordinary older backup would then need `--keep-void-records`, and none of its records would count as kept. No exact fix exists for an acceptance that has only a size and a root, because a consistency proof needs hashes of the lost records.

**Test.** `TestShorterBackupOfADiscardedForkCountsAsVoid` in `internal/protocol/epochchain`, expected to fail.
