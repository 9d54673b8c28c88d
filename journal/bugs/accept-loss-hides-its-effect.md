# `accept-loss` reported only a timeout after it had taken effect

**Found by** the model that fixed the repair of forks, on real processes that were short of CPU time.

**Symptom.** The command failed with a timeout, although the new generation had started and soon served.

**Cause.** Its last step waits for the committee to serve, and returned the error of any other wait.

**Fix.** That error now says that the loss is accepted, and how many records are kept. The exit status stays 1, because 0 promises a serving committee. This costs nothing.

**Test.** `TestInterruptedAcceptLossReportsItsEffect` in `internal/cli/admin`.
