# A second run with `--retry-aborted` made no new attempt

**Found by** an independent model tester of the commands.

**Symptom.** After the models were repaired, the runbook's command slept for 31 s and returned the old abort.

**Cause.** The aborts of the first run used up the five retries.

**Fix.** An abort uses no retry if it was already decided when it was requested, and its time precedes the run.

**Cost.** Each retry takes one more request. The test had asserted that a second run makes no attempt, and now asserts six.

**Test.** `TestRetryAbortedEndsAtACommitOrALimit` in `internal/cli/batch`.
