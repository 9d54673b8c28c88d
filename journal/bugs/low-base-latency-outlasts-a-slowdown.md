# After one fast reply on idle nodes, a slow model's refusals can outlast a slowdown

**Found by** the project's own simulations, during the fix for [fast outliers](fast-outliers-prolong-overload.md). They show it without that fix too.

**Symptom.** An unlimited endpoint answers the first call of each node, and every 150th, in 0.5 s. Other calls take 13.5 s at first, and 10.5 s from 25 s. In virtual time, 311 of 331 claims get 429 between 30 s and 60 s after the last delayed reply. Some runs with a usual latency of 5.5 s or 7.5 s show it too.

**Cause.** On an idle node, no other call shows that a reply is an outlier, so it sets the base latency. That rises again only if the latency stays at 95% of its value at the highest number of calls in flight. If that peak falls in a slowdown, the end of the slowdown looks like a shrinking queue, and the window stays too small.
Even with the right base latency the window grows slowly, because a claim is returned after 8 s and its call is canceled before it can show any throughput.

**Fix.** None. Two deletions were tried in virtual time:

| Change | Refusals of 331 | Other overload tests |
|---|---|---|
| No condition on the latency | 155 | pass |
| Also no cancellation of the calls of returned claims | 0 | Three fail, on small or slowed endpoints. |

Neither was kept. The first does not meet the bound, and can take a real queue for the base latency. The second trades refusals, which a client retries, for aborts.

**Cost.** None.

**Test.** Expected to fail: `TestOverloadEndsAfterALongSlowdownDespiteALowBaseLatency`.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. Latency alone limits no live claim.
Its test is `TestSlowdownOfAnUnlimitedEndpointCausesNoRefusal`.
