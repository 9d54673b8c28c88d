# Retries kept a rate limit exceeded

**Found by** an independent model tester of [the fix](bug-flapping-endpoint-drops-dissent.md) that caused it.

**Symptom.** The denying endpoints kept answering 429, and disputed claims were paid.

**Cause.** One recovery made 429 an intermittent failure, so ballots called every 0.5 s. Rejected requests counted toward the limit.

**Fix.** A rate limit is never intermittent, and keeps its growing delay and `max_retries`.

**Cost.** That fix no longer covers an endpoint that flaps with 429.

**Test.** `TestRateLimitKeepsItsBackOffAfterARecovery`.
