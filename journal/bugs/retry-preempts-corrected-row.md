# A retry used up the attempt of a corrected row

**Found by** an independent model tester of the commands.

**Symptom.** `--retry-aborted` submitted attempt 2 with the uncorrected $9,000, which was then owed. The row with the correction got `409`.

**Cause.** The command knew only the rows within `--concurrency`.

**Fix.** It first reads the whole input, and retries no claim that has a later attempt or an invalid row there.

**Cost.** With that flag, a pipe is buffered in memory, and an unreadable file submits nothing.

**Test.** `TestRetryLeavesAnAttemptToTheRowThatDefinesIt` in `internal/cli/batch`.
