# The circuit opened late after `Retry-After`, and kept closing on slow errors

**Found by** an independent tester of model endpoints, a model (endpoints-16 and -17).

**Symptom.** Nodes stayed ready for 121 s of an outage, or for 30% of one whose errors took up to 6 s.

**Cause.** The three checks each waited for the delay. A check passed once it had outlasted the last error alone.

**Fix.** Only the checks of an open circuit, and those after a rate limit, wait for the delay. A check must outlast the slowest error of the outage, and only one may pass without a reply.

**Cost.** A slow model that fails twice needs a whole reply to recover.

**Test.** `TestRetryAfterDoesNotDelayTheDetectionOfAnOutage`, `TestErrorsOfMixedLatencyKeepTheCircuitOpen`.
