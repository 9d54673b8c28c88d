# A sudden slowdown stopped ordering, and admissions continued

**Found by** a model's [check of the promises](../promise-check-3.md). An independent model tester reproduced it on one machine.

**Symptom.** One of four nodes is down at 300 claims a second, and another's link drops to 0.6 Mbit/s. Rounds took over 6 s, so `/readyz` failed. The cluster
also admitted about 700 further claims, none of which the link could carry in time.

**Causes.**

- A block held every batch that had arrived during the previous round. On a link that is slower than the load, each round thus lasted a multiple of the one before.
- A node's rate of votes is the highest recent sample, so it reported room at the old rate until a vote had nearly expired.

**Fix.** After a round of over 0.5 s, a block takes only the batches that the last round's speed orders in 1 s, and at least 16 KiB. Votes have no such limit.
A node reports no room while its votes under way need more than the expiry, at the rate since the oldest of them began.

Each row is one run. About 3,600 claims were sent before the slowdown.

| Build | Probes of `/readyz` without a round in 6 s | Admitted | Over 30 s | Longest wait (s) |
|---|---|---|---|---|
| Before | 40 | 4,302 | 1,890 | 104 |
| With the limit on batches | 0 | 3,999 | 1,478 | 77 |
| Also without room | 0 | 3,674 | 1,161 | 66 |

The claims that were already in flight [are still late](slowdown-delays-admitted-claims.md). A block that is already large at the slowdown still takes its time.
The floor is in bytes, and not one batch, because rounds can also be slow for a reason that smaller blocks do not remove.

**Cost.** None shows on 13 nodes with links of 10 Mbit/s, two bursts of 2,000 and 100 claims a second. Two seeds gave 42.9 and 42.6 decisions a second before,
and 42.2 and 42.6 after. The p99 was 19.4 and 26.8 s before, and 25.3 and 21.5 s after; the longest wait was 30.3 s before and 36.5 s after. Peak capacity on fast links was not measured.

**Tests.** `TestRoundsContinueOnALinkThatIsSlowerThanTheLoad`, whose longest round takes 2.2 s with the limit and 6.6 s without it,
`TestBatchWindowFollowsTheRoundDelayAndLimitsNoVote`, and `TestSlowdownEndsTheRoomBeforeTheRateEstimateFalls`.
