# A long round trip slowed the recovery of a node

**Found by** an independent model tester of recovery. It was a regression of the [limit on catch-up responses](catch-up-requests-fill-links.md).

**Symptom.** On a round trip of 1 s, a recovery took several times as long as before, although no link was full.

**Cause.** Peers served it at 1 Mbit/s whenever their votes took over 3 s.

**Attempts.** [Two narrower conditions](../catch-up-limit.md) were undone, because they weakened the 30 s promise. Both lifted the limit entirely while no shard waited.

**Fix.** Late votes still start the limit at 1 Mbit/s. It now grows by e in 5 s of use, while the shards for a quorum of holders take at most 100 ms more than their shortest recent round trip.
Any longer transfer returns it to 1 Mbit/s.

| On real processes, with tests on the same four cores | Before | After |
|---|---|---|
| An empty node of 4 is ready with 20,000 records, at a round trip of 1.2 s and 5 claims a second (s) | 143 | 63 |
| It has also fetched the archive (s) | 207 | 103 |
| Admitted claims within 30 s under the attack of the limit's entry | 66%, 85% | 82%, 83% |
| Their p99 (s) | 44.6, 36.4 | 38.2, 38.5 |

In both recoveries, one audit of the final check timed out on that round trip. Its cause was not traced.

**Limits.** A transfer that needs several round trips, as a small TCP window or a slow disk can cause, keeps the rate at 1 Mbit/s. The runs used a proxy, which hides that window.
A queue that lasts 2 minutes counts as round trip. A node whose own link is below the load still [cannot catch up](distant-replicas-lose-votes.md#the-fix-in-version-5).

**Tests.** `TestCatchUpRateGrowsOnlyWhileTheLinkHasSpareCapacity`, `TestLongRoundTripLeavesSpareCapacity` and `TestBurstLeavesASlowLinkNoSpareCapacity` use a virtual clock.
They replace an expected failure that allowed 30 s of real time for 8 MiB. It passed three times with the fix, but took 13.8 to 29.7 s, because busy processors also lengthen transfers.
`TestQueueOfShardsReachesTheCatchUpPacer` and `TestMeshRaisesTheCatchUpRateWithSpareCapacity` cover the wiring.
