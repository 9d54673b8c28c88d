# An endpoint that alternated between errors and replies lost denials

**Found by** a model, on an unreleased build. The developer reproduced it on 13 real nodes.

**Symptom.** The endpoints of four denying models failed intermittently, at 2 claims a second.

| Paid of 80 disputed claims, one run each | Before | After |
|---|---|---|
| 503 for 60% of the requests | 2 | 0 |
| 404 in every other second | 2 | 0 |
| 503 for 3 s in every 3.7 s | 17 | 0 |

At 11 claims a second, the last fault had 24 of 330 paid before, and none after. With three clusters on the same four cores, 57 were still paid; that run had no control.

**Cause.** After its retries, a ballot took a served probe as proof that its claim caused the errors, and abstained with time left.
In a confirmed outage it called only once a probe seemed accepted, when the endpoint had often failed again.

**Fix.** The node records the class of each failure after which the same claim, or a probe, was served. For `expiry` from then, an undecided ballot with such a failure
calls every 0.5 s instead of waiting or abstaining, while a reply of the median latency can precede its expiry. It honors `Retry-After`. Delays of about 1 s left 8 of the 17 paid.

**Cost.** Up to two failed requests a second for each such ballot. A claim that itself causes the same error abstains only shortly before the expiry.

**Still open.** Periods of service under 0.5 s can fall between all requests of a ballot. Any interval between requests has such periods, so a shorter one only moves the bound.
Rate limits are [exempt](retries-sustain-rate-limit.md), so an endpoint that flaps with 429 can still lose denials.
Before the first recovery, a claim whose calls all fail while probes are served looks like one that the endpoint refuses, and gets only `max_retries`.

**Test.** `TestBallotOutlastsIntermittentFailures`, `TestOnlyARecentRecoveryFromTheSameFailureAddsCalls`, and `TestBallotsReachAnEndpointThatIsOnlyBrieflyAvailable`, whose last check is expected to fail.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. A ballot stays owed through any fault of the endpoint, and a late one counts.
Its test is `TestUnreliableEndpointCausesNoAbstention`.
