# Ballots expired behind a concurrency limit that was far too low

**Found by** the developer, a model, while comparing fixes for [a rate limit](retries-sustain-rate-limit.md).

**Symptom.** Four denying endpoints answered 429 within a sixth of a second of an accepted request. At 2 claims a second with a burst of 25, 13 real nodes paid 3 of 95 disputed claims.

**Cause.** The node takes the calls in flight at a 429 for the endpoint's capacity. If the rejections do not depend on those calls, the limit falls to one or two, and ballots expire without a call.

**Fix.** An undecided ballot exceeds a learned limit from the last time that suits its usual latency. The table has the lost or late ballots of a model of 1 s,
measured [in the same way](retries-sustain-rate-limit.md#a-rate-for-the-whole-node).

| Endpoint | Claims a second | Before | After |
|---|---|---|---|
| Even spacing, 6 requests a second | 2 | 62, 60 | 3, 10 |
| 429 for 40% of the requests | 11 | 360, 88 | 3, 5 |
| 429 for 60% of the requests | 11 | 158, 191 | 33, 54 |
| 429 for 2 s in every 4 s | 11 | 76, 75 | 13, 32 |

**Cost.** A full endpoint rejects those further calls.

**Still open.** That time allows only about three requests, and the ballots of a burst make them together. The real nodes still paid 2 of the 95 claims, which is no measurable gain.
An exemption 3 s earlier lost at most 4 ballots in each row. It was not kept: after 8 s of 503 before a token bucket and a model of 4 s, it lost 31 to 35 instead of 2 to 7, because the oldest ballots lost their priority.

**Test.** `TestBallotExceedsOnlyALearnedLimitBeforeItsExpiry`. Expected to fail: `TestBurstIsAnsweredByAnEndpointThatRequiresEvenSpacing`.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. A ballot stays owed through any fault of the endpoint, and a late one counts.
Its test is `TestUnreliableEndpointCausesNoAbstention`.
