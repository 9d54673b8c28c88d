# A node that replayed a partition voted on every old claim at once

**Found by** a run of 7 nodes with 80 ms round trips, after late ballots had been [paced](../late-ballot-pacing.md).

**Symptom.** After a partition of 65 s, two nodes made 18,000 calls each in 13 s. Every executor lagged by 4 s, the live p99 was 16.1 s, and 4.1% of the live claims were refused.

**Cause.** A replica keeps its readiness through a partition or a pause. Each admission that it then replayed looked undecided, so it got a live call at the speed of the replay. Those votes bypassed the pace, and all arrived late.

**Fix.** A replica postpones its ballots, and reports itself as behind, while f+1 peers have certified more records beyond its log than twice its undecided claims. It then requests them as they stand.
At most f replicas can be in that state, because a quorum has signed those records. The same run had a p99 of 9.2 s and no refusal.

**Rejected.** The lag in rounds also grows when all executors are slow, and would then stop every vote.

**Test.** `TestReplayRequestsOnlyTheUndecidedClaimsAsLive` in `voting`.
