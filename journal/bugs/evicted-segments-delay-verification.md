# Evicted segments delayed the verified redundancy of a new disk by minutes

**Found by** the [recorded check](../promise-check-5.md#rules-version-6), in which a wiped node exceeded its 3 minutes in two runs.

**Symptom.** The node had rebuilt its shards within 25 s, and reported a progress of 0.69 for several minutes more. The runbook takes no further disk away until then.

**Cause.** The bucket was down, so the node's own cutoff was 0, and it had fetched votes whose segments its peers had evicted. Every scan requested all of those again, which took 40 s.
A scan that rebuilds nothing is followed by a pause of four times its duration, although this one had begun before the last votes arrived, and so had verified nothing. Samples of the goroutine's stack showed both phases.

**Fix.** A scan forgets a segment that more than f holders have evicted and that nobody can rebuild. While the redundancy is unverified, the pause is at most the poll interval of 30 s.

**Cost.** A faulty author that keeps a node unverified makes it scan up to half of the time, instead of a tenth.

**Tests.** `TestSegmentThatThePeersHaveEvictedIsNotRequestedInEveryScan` and `TestLongScanDelaysTheVerificationOfRedundancyByAtMostOnePollInterval`.
