# A healthy abandoned bucket missed its `set_archive` record

**Found by** a model tester of the restore fixes (restore-2).

**Symptom.** In about one of seven runs of `set-archive --abandon-current`, the old bucket ended before that record. With all directories from before the move, the runbook then voided 10 of 10 paid claims.

**Cause.** The archiver cancelled the old bucket's writer as soon as it saw the new list, which raced with its next checkpoint. The flag also skips the command's check of the old bucket.

**Fix.** A further writer publishes the log to each dropped bucket that the cluster still owns, and tries for a minute. The command then reads that bucket, and warns if it lacks the record.
40 of 40 moves of the tester's script had it.

**Cost.** `set-archive --abandon-current` waits for up to 8 s.

**Second fix.** That writer knew the bucket only from memory, and gave up on one that was unreachable. On real processes, with every directory from before such a move, the runbook voided 100 of 120 paid claims. Each of these now keeps all 120:

- Under rules version 6 the state remembers the last 8 dropped buckets. Every archiver tries to finish them from its start, once a minute and for ever, so a bucket that returns learns of the move.
  It writes only a bucket that the cluster owns and that holds a prefix of its log. That bucket receives all records up to then.
- During an outage, a gateway passes the position in a payer's cursor to the halted nodes, and `accept-loss` refuses to keep fewer records. The first version did that in the client, and its test passed.
  The real gateway never got there, because it first waits for the nodes to confirm the token. The test now uses HTTP.

A cursor proves nothing, so a token with `read`, or a cursor of the feed beyond the archive, can make `accept-loss` need `--discard-archived-records`. Restarting the gateway and the nodes clears that.

**Third fix.** A tester restored backups that included the nodes' data. Every party had reported, so the cold start ended without `accept-loss`, and 100 of 120 paid claims answered `404` although the payer polled.
The node kept a cursor only while halted, and the cold start ignored it. The node now keeps it until it is ready, and a shown size beyond the log counts as an absent party, even after every client key has been confirmed.
Absent parties matter only if no quorum has intact disks and at most f nodes run. A false cursor thus halts no running cluster and no ordinary restart, and it can make such a restore need `accept-loss` or those restarts.
[A running archiver could still end the cold start first](archiver-confirms-key-before-cursor.md).

**Fourth fix,** from a tester's leads.

- After an accepted loss the cluster no longer owned the dropped bucket, which thus never learned of the move. An archiver now takes it over, after a challenge, if the log had dropped it before that loss and it lacks that record.
  After a restore without an acceptance it does not, because an unmarked copy that drops the original's bucket looks the same.
- `set-archive` took any record at the index of its own for the move. It now compares the two.
- A gateway forgot the cursors of an outage only when a payer polled it again, so a void one could block a later restore. It now does so once a quorum serves.
  A payer that keeps polling with a void cursor still needs `--discard-archived-records`, because a cursor names no generation.

**What remains.** The bucket is unreachable from the move until the restore, every directory is older, and no payer polls before the nodes continue: at `accept-loss`, or at their start if the backups include their data. No fix exists: every party that can be reached then has the state that it would have
if the cluster had been lost just before the move. Only [refusing such a move](../restore-buckets.md) would differ, and that stops payments whenever a bucket dies.

**Tests.** `TestAbandonedBucketGetsTheRecordThatNamesItsSuccessor`, `TestDroppedBucketThatReturnsLearnsOfTheMove`, `TestDroppedBucketThatReturnsAfterAnAcceptedLossLearnsOfTheMove`, `TestCursorOfAnEarlierOutageDoesNotBlockARestore`, `TestDroppedBucketWithAnotherRecordAtTheIndexIsOutdated`, `TestPayersCursorRevealsAMoveThatNoDirectoryKnows`, `TestPayersCursorHaltsAColdStartFromDataBackups` and `TestFalseCursorDoesNotHaltAColdStartWithAQuorumOfIntactDisks`. `TestRestoreKeepsThePaymentsAfterAMoveThatNobodyReports` is expected to fail.
