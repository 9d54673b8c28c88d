# A retry run omitted an abort whose history got a finalization meanwhile

**Found by** an independent model tester of payments (case payments-7).

**Symptom.** `quorate retry` ended normally without an outcome for an aborted amendment.

**Cause.** A run ends at the log size of its first page, so that it retries no retry. It compared that with the queue item, and a finalization of an earlier claim replaces the item.

**Fix.** The run compares the abort's own index, and reads past later aborts to the end of the queue.

**Cost.** The last page reads the aborts that have arrived during the run.

**Test.** `TestRetryFindsAnAbortThatAFinalizationMovesBehindLaterOnes`.
