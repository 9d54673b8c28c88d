# The retry timeout included the wait for a decision

**Found by** an independent model tester of the clients.

**Symptom.** An outage of 2 s ended a run with `--retry-timeout 7s`.

**Cause.** The timeout counted from the start of the request, which had waited 7 s for its decision.

**Fix.** It counts from the first failure after a success. Another tester showed that a wait between two outages still counted. The request after a failure therefore does not wait, and its response ends the timeout.
A third tester showed that an admission of over 9 s then never succeeded, so short and full requests alternate while the gateway answers `503`. They stay short while it is unreachable, as a fourth tester showed that they must.

**Cost.** A run against a gateway that hangs ends up to one request timeout later. Each outage adds one request for a waiting claim. After `503`s, one full wait can still count toward the timeout.

**Test.** `TestRetryTimeoutExcludesTheWaitBeforeTheFirstFailure`, `TestLongPollRepeatsItsFullWaitAfterAFailedShortRequest` and `TestRetryTimeoutExcludesTheWaitBetweenTwoOutages` in `internal/cli/batch`, and `TestPaymentsConfirmsARecoveryAndThenWaitsAgain` in `cmd/quorate`.
