# Shards of a relayed author were neither rebuilt nor counted as at risk

**Found by** an independent model tester of the fixes to recovery.

**Symptom.** With two dead links and two stopped nodes, segments had no spare shard while `quorate_at_risk_segments` stayed 0. One dead link also kept
the rebuild progress of both its ends below 1.

**Cause.** A holder left those shards to their author for as long as the link was down.

**Earlier fixes.** The first rebuilt through the relay. Another tester showed that this filled a common neighbor's link of 15 Mbit/s and stopped all decisions,
and a restart did the same. The second rebuilt only if every quorum had enough members that were not relayed, and otherwise left the bug. But a stopped peer
is not relayed either. When nodes beyond the partition stopped, the whole backlog therefore crossed the relay at full speed.

**Fix.** The estimate no longer protects the relay, because repair asks only direct peers, with one exception that has a budget.

- An author delivers to all its direct peers, so a holder also rebuilds if it has f+2 neighbors in common with the author.
- A quorum holds each segment, so it has a spare shard while fewer than f nodes are unreachable. The holder then waits, as before.
- Otherwise the holder counts the segment as at risk without a download. It rebuilds such segments through the relay, one at a time and within 32 KiB a second.
  Each survey continues where the budget of the previous one ended.

In one run of 13 nodes at 11 claims a second, one node bridged two groups of six for 55 s. Four nodes were then killed, and the bridge was limited to 15 Mbit/s. Within 45 s, each of the other
eight counted over 1,200 segments as at risk. All claims were decided within 25 s. The counts fell by only about one a second.

Asking the peers which shards they hold would give an exact count. It needs a new call, and its traffic grows with the age of the partition, so it was not built.

**Cost.** The count is an upper bound. A shard that only relayed peers can supply returns slowly, also if it was damaged.

**Limit.** The bound counts unreachable nodes, and not running ones that have lost their disks during the partition. Those withhold their all-clear, as does every holder that waits.

**Tests.** `TestDeferredShardsAreRebuiltBesideTwoDeadLinks`, `TestSegmentsWithoutASpareShardAreCountedAndRebuiltThroughTheRelay` and
`TestSegmentsWithASpareShardDoNotCrossTheRelayAfterTheirAuthorStops` fail without the fix. `TestRestartedHolderRebuildsNoDeferredShardThroughTheRelay` and
`TestDeferredShardsAreRebuiltOnlyIfDirectPeersMustHoldEnough` cover the earlier ones.
