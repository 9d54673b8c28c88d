# Retries kept a rate limit exceeded (partly open)

**Found by** an independent model tester of [the fix](bug-flapping-endpoint-drops-dissent.md) that made it worse.

**Symptom.** Four denying endpoints allowed 30 requests in 5 s, counted rejected ones too, and sent no `Retry-After`. After a burst, 23 of 115 disputed claims were paid before that fix, and 59 to 64 with it.

**Cause.** Retries keep such a limit exceeded. With that fix, one recovery also made 429 an intermittent failure, so ballots called every 0.5 s.

**Fix.** A rate limit is never intermittent, and keeps its growing delay and `max_retries`.

**Cost.** That fix no longer covers an endpoint that flaps with 429.

**Still open.** 24 of the 115 claims are still paid. A fourfold delay after 429 was tried: it lost 22 to 50 of the test's 130 ballots instead of 16 to 32.
A limit on the request rate of the whole node is left to try.

**Test.** `TestRateLimitKeepsItsBackOffAfterARecovery`. Expected to fail: `TestBurstIsAnsweredIfRejectionsCountTowardTheRateLimit`.
