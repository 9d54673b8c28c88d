# A second attempt failed after a repeated row

**Found by** an independent model tester of the commands.

**Symptom.** A valid row got `409 previous_attempt_not_aborted`.

**Cause.** It waited for the preceding row of its history instead of its own previous attempt.

**Fix.** It waits for that attempt.

**Cost.** None is known.

**Test.** `TestNextAttemptWaitsAcrossARepeatedRow` in `internal/cli/batch`.
