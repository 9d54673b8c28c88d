# Retries kept a rate limit exceeded

**Found by** an independent model tester of [the fix](flapping-endpoint-drops-dissent.md) that made it worse.

**Symptom.** Four denying endpoints allowed 30 requests in 5 s, counted rejected ones too, and sent no `Retry-After`. After a burst, 23 of 115 disputed claims were paid before that fix, and 59 to 64 with it.

**Cause.** Retries keep such a limit exceeded. With that fix, one recovery also made 429 an intermittent failure, so ballots called every 0.5 s.

**Fix.** A rate limit is never intermittent, and keeps its growing delay and `max_retries`.

**Cost.** That fix no longer covers an endpoint that flaps with 429.

**Test.** `TestRateLimitKeepsItsBackOffAfterARecovery`.

## A rate for the whole node

24 of the 115 claims were still paid, because all waiting ballots called at once after each accepted probe. A fourfold delay after 429 lost 22 to 50 of the test's 130 ballots instead of 16 to 32.

**Fix.** In and after an outage of rate-limited probes, `callPacer` starts the primary calls by age, at a rate that grows with each call and halves at a rejection, [now at two consecutive ones](random-rejections-starve-pacer.md).
On 13 real nodes, 11 of the 115 claims were paid before this fix, and none with it.

The table has the lost or late ballots of one node in virtual time, as means of three runs. The load lasts 45 s, with one burst of 40. Each pair is for rejections that take 2 ms and 100 ms.
"After" includes the fixes for [outages](backlog-of-outage-exhausts-retries.md) and [low limits](learned-limit-drops-dissent.md).

| Endpoint | Claims a second | Model | Before | After |
|---|---|---|---|---|
| 30 requests in 5 s, with rejected ones | 2 | 1 s | 27, 29 | 0, 0 |
| The same | 2 | 4 s | 56, 50 | 29, 31 |
| 50 in 10 s, with rejected ones | 2 | 1 s | 27, 29 | 8, 0 |
| 85 in 5 s, with rejected ones | 11 | 1 s | 212, 225 | 0, 0 |
| The same | 11 | 4 s | 277, 281 | 43, 27 |
| 429 for 14 s | 11 | 4 s | 0, 0 | 0, 0 |
| 429 for 3 s in every 3.7 s | 11 | 1 s | 69, 217 | 0, 346 |
| The same | 11 | 4 s | 344, 190 | 51, 93 |

**Cost.** After such an outage, the waiting calls start over up to about 3 s instead of at once. An endpoint that serves only briefly and rejects slowly thus loses more ballots, as one row shows.

**Still open.** Ballots near their expiry are exempt, and can exceed the limit again. That mostly concerns slow models.
Pacing from the first served retry, in place of the concurrency limit, lost none in the second and fifth rows. It lost 61 to 76 instead of 12 to 54 if 60% of the requests got 429 at random, and 262 instead of none in the seventh row.
A fixed pause after each rejection lost up to 396 instead of 103 after an outage of an endpoint that requires even spacing. Neither was kept.

**Test.** `TestBurstIsAnsweredIfRejectionsCountTowardTheRateLimit`. Expected to fail: `TestBurstOfASlowModelIsAnsweredIfRejectionsCountTowardTheRateLimit`.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. A ballot stays owed through any fault of the endpoint, and a late one counts.
Its test is `TestEveryBallotSurvivesAnOutageAndTheCapacityReturnsWithin30Seconds`.
