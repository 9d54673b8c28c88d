# A gradual slowdown locked the congestion window

**Found by** an independent tester of model endpoints, a model (endpoints-15).

**Symptom.** An unlimited endpoint slowed from 1 s to 14 s, and 70% to 85% of the claims got `429` for good.

**Cause.** A full window renewed the congestion, in which the base latency was never learned again.

**Fix.** A queue keeps its throughput while it drains. Once 24 late replies show that both the calls in flight and the throughput have halved, their latency becomes the base latency. A first version required 80% of the peak latency, and stayed locked after a partial recovery to 8 s. A second compared moving means, and aborted 148 of a burst of 200 at a server that divides it among its calls.

**Cost.** Claims are still refused while the window shrinks, for a few latencies.

**Test.** `TestGradualSlowdownOfAnUnlimitedEndpointEndsItsRefusals`.
