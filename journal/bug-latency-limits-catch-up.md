# A long round trip slowed the recovery of a node

**Found by** an independent model tester. It is a regression of the [limit on catch-up responses](bug-catch-up-requests-fill-links.md).

**Symptom.** A node's recovery took 168 s instead of 40 s, although no link was full.

**Cause.** Its peers served it at 1 Mbit/s whenever their votes took over 3 s. A vote needs about four round trips, so latency alone suffices for that. So do slow disks and processors.

**Fix.** The limit also needs shards that wait for the congestion windows of more than f holders. Those queue when the links are full. Latency only delays the shards in flight.

With four nodes, a round trip of 1 s and 5 claims a second, an empty node fetched 30,000 records. It was ready after 109 s on 3f16028, which has no limit,
not within 285 s before this fix, and after 91 s with it. Each is one run.

A threshold relative to the lowest recent round trip was rejected on paper, because a lasting queue raises that minimum.

**Cost.** Catch-up responses are not limited if only blocks fill a link.

**Limit.** Above a round trip of 0.5 s, a window holds 32 KiB. A load that exceeds it, about 20 claims a second on 13 nodes at a round trip of 1 s, still counts as a full link.

**Tests.** `TestLateVotesWithoutAShardBacklogDoNotLimitCatchUpResponses`, which fails without the fix, and `TestOnlyASaturatedLinkCausesADeliveryBacklog`.
