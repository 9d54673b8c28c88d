# Distant dissenters with long rationales missed the expiry

**Found by** an independent model tester of the fix for [distant replicas](distant-replicas-lose-votes.md).

**Symptom.** With rationales of 20 KB, 11 claims a second and four dissenters at a round trip of 4 s, 9 of 12 disputed claims were paid.

**Cause.** The window for shards took every transfer of over 0.5 s for congestion, and stayed at 32 KiB. That carries 8 KB a second on such a link, so the shards queued, and the votes behind them.

**Fix.** The bytes and batches in flight also cover one round trip of 11 incompressible replies of 20 KB a second. That round trip is the shorter of the holder's and a quorum's, so
four slow or Byzantine holders cannot raise the limit. With 13 replicas the rate is 4.2 Mbit/s. All 12 claims were then contested within 10.1 s, in one run.

**Cost.** Shards yield less to blocks on a saturated link. These are alternating runs of `quorate bench` on four busy cores, with three seeds, links of 10 Mbit/s, 100 claims a second and two bursts of 2,000.

| | Before | After |
|---|---|---|
| Decisions a second | 42.6, 44.5, 45.5 | 42.7, 42.1, 45.9 |
| p99 (s) | 26.9, 30.2, 25.5 | 23.9, 24.3, 22.1 |
| Longest wait (s) | 34.8, 37.4, 35.6 | 27.3, 34.0, 31.8 |
| Leader timeouts | 5, 7, 32 | 38, 40, 27 |

That limit also grew with the queue of a slow link, which has [its own entry](queue-raises-shard-limit.md).

**Limit.** A distant author disperses a burst at the same rate. A window that follows the shortest recent transfer could grow further, but it was not tried:
twelve such windows share one link, and each would take the others' queue for distance.

**Test.** `TestPeakLoadIsDispersedInOneLongRoundTrip` in `internal/node/rationale`. Without the fix, its slowest reply takes 143 s.
