# The retry timeout included the wait for a decision

**Found by** an independent model tester of the clients.

**Symptom.** An outage of 2 s ended a run with `--retry-timeout 7s`.

**Cause.** The timeout counted from the start of the request, which had waited 7 s for its decision.

**Fix.** It counts from the first failure after a success.

**Cost.** A run against a gateway that hangs ends up to one request timeout later.

**Test.** `TestRetryTimeoutExcludesTheWaitBeforeTheFirstFailure` in `internal/cli/batch`.
