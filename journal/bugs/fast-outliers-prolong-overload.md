# A few fast replies of a slow model made refusals outlast their cause

**Found by** an independent model tester of the model calls. Release 3f16028 has it too.

**Symptom.** An unlimited endpoint gets 11 claims a second. Its calls take 7 to 8 s, and 2% take 0.5 s. After a slowdown of 4 s, 56% to 70% of the claims still got 429 a minute later.

**Cause.** The admission controller took the fastest reply for the base latency, which is the latency without a queue. Typical replies then looked queued, and the window fell toward 40 calls, while the load needs 82. The base latency rose again only after consecutive replies beyond 8.3 s, although a queuing endpoint's window follows a target of 3.3 s, and each fast reply reset it.

**Fix.** A reply does not count toward the base latency if the replies during its call number less than a quarter of the calls in flight at its start. The base latency also rises after 32 consecutive replies beyond the lower target, if their latency has persisted while the calls in flight fell. Without that minimum count, `TestBurstOnAQueuingEndpointIsAnswered` failed with too large a window. An outlier on an idle node still counts, and [can still have this effect](low-base-latency-outlasts-a-slowdown.md).

**Cost.** The base latency of a model with varying latencies can be higher, and so can its queue. In one simulated overload of 64 slots with a median of 7 s, the median wait rose from 14.1 to 15.5 s. When saturated endpoints slowed from about 2 s to 6 s, the claims without a semantic commit went from 45 to 50 with 32 slots, and from 33 to 19 with 16, of 1,893 each.

**Test.** `TestOverloadEndsAfterASlowdownDespiteFastOutliers`.
