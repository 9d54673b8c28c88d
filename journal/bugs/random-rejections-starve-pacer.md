# Random 429s after an outage starved the paced calls

**Found by** an independent model tester of [the fix](retries-sustain-rate-limit.md#a-rate-for-the-whole-node) that caused it.

**Symptom.** Four denying endpoints answered 429 for 4 s, and then to 40% of the requests at random. At 11 claims a second, 13 real nodes paid 16 and 15 of 176 disputed claims. Before that fix, they paid 0 and 19.

**Cause.** Every rejection halved the pacer's rate. The concurrency limiter also took the few paced calls in flight for the endpoint's capacity.

**Fix.** The rate falls only at two consecutive rejected requests. While calls are paced, a rejection sets no concurrency limit and does not count toward `max_retries`. Two runs then paid none of the 176 claims.

The table has the lost or late ballots of one node in virtual time, as means of 24 runs. Each pair is for rejections that take 2 ms and 100 ms. Neither half of the fix was enough alone.

| Endpoint | Claims a second | Model | Without a pacer | With it | With this fix |
|---|---|---|---|---|---|
| 429 for 4 s, then for 40% | 11 | default | 2, 3 | 17, 25 | 0, 0 |
| 429 for 4 s, then for 60% | 11 | default | 72, 41 | 38, 48 | 3, 22 |
| 85 requests in 5 s, with rejected ones | 11 | 4 s | 283, 287 | 50, 26 | 16, 0 |
| 30 in 5 s, with rejected ones | 2 | 4 s | 47, 48 | 29, 15 | 28, 45 |
| 50 in 10 s, with rejected ones | 2 | 1 s | 35, 39 | 6, 0 | 21, 0 |

**Cost.** The last two rows lose part of the pacer's gain. After an outage of 503, random rejections can still make the [learned limit](learned-limit-drops-dissent.md) too low: one run paid 2 of the 176 claims.

**Test.** `TestRandomRateLimitsAfterAnOutageLoseFewBallots`.
