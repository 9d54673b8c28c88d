# A long round trip slowed the recovery of a node

**Found by** an independent model tester. It is a regression of the [limit on catch-up responses](bug-catch-up-requests-fill-links.md).

**Symptom.** A node's recovery took 168 s instead of 40 s, although no link was full.

**Cause.** Its peers served it at 1 Mbit/s whenever their votes took over 3 s. A vote needs about four round trips, so latency alone suffices for that. So do slow disks and processors.

**Fix.** The limit also needs shards that have waited for the congestion windows of more than f holders within the last 10 s. Those queue when the links are full. Latency only delays the shards in flight.

With four nodes, a round trip of 1 s and 5 claims a second, an empty node fetched 30,000 records. It was ready after 109 s on 3f16028, which has no limit,
not within 285 s before this fix, and after 91 s with it. Each is one run.

A first version looked only at the present queue, and weakened the limit: admissions come in groups, and requests filled the links between them. In the attack of the
earlier entry, here on three cores, 37% of the admitted claims then met the 30 s. With the 10 s, 74% and 81% did, and before this fix 85% and 86%.
Those four runs all decided 20 to 22 claims a second. Why none reaches the 99.6% of the earlier entry was not isolated.

A threshold relative to the lowest recent round trip was rejected on paper, because a lasting queue raises that minimum.

**Cost.** Catch-up responses are not limited if only blocks fill a link.

**Limit.** Above a round trip of 0.5 s, a window holds 32 KiB. A load that comes near it, about 20 claims a second on 13 nodes at a round trip of 1 s, still counts as a full link.

**Tests.** `TestLateVotesWithoutAShardBacklogDoNotLimitCatchUpResponses`, which fails without the fix, and `TestOnlyASaturatedLinkCausesADeliveryBacklog`.
