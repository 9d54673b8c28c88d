# A healthy abandoned bucket missed its `set_archive` record

**Found by** a model tester of the restore fixes (restore-2).

**Symptom.** In about one of seven runs of `set-archive --abandon-current`, the old bucket ended before that record. With all directories from before the move, the runbook then voided 10 of 10 paid claims.

**Cause.** The archiver cancelled the old bucket's writer as soon as it saw the new list, which raced with its next checkpoint. The flag also skips the command's check of the old bucket.

**Fix.** A further writer publishes the log to each dropped bucket that the cluster still owns, and tries for a minute. The command then reads that bucket, and warns if it lacks the record.
40 of 40 moves of the tester's script had it.

**Cost.** `set-archive --abandon-current` waits for up to 8 s.

**Limit.** If no archiver runs during the move, or it is killed before that write, nothing writes the old bucket: the replicated state has only the current list. The warning and [the gateway's evidence](../restore-buckets.md) remain.

**Test.** `TestAbandonedBucketGetsTheRecordThatNamesItsSuccessor`.
