# A corrected attempt failed the row of its abort

**Found by** an independent model tester of the clients.

**Symptom.** Another file had committed attempt 2 of `A` with a corrected narrative. Every `submit --retry-aborted` of the first file then failed `A`, and skipped its amendments.

**Cause.** The refusal of the generated attempt was reported as an error of the row, which had been admitted.

**Fix.** If the next attempt is taken, the row's result is its abort, as without that flag.

**Cost.** None.

**Test.** `TestRetryWhoseAttemptIsTakenReportsTheAbort` in `internal/cli/batch`.
