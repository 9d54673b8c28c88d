# Obsolete votes kept a slow replica from ever voting again

**Found by** a run of 1,500 claims a second on 13 machines, of which three lost 30% to 55% of their processor time.

**Symptom.** The votes of two replicas stopped counting, although they answered every claim. 18,187 live payments waited, and nothing moved for 50 s after the load had ended.

**Cause.**

1. A replica proposes nothing while its executor is 32 rounds behind. It kept calling its model, which kept it behind, and its mempool collected about 60,000 votes.
2. Their tallies closed meanwhile. Such a vote has no effect and earns no refund, so they left at the 256 KiB a second of the token bucket, about 750 a second,
   ahead of all reports and late votes. Above that load each new vote became obsolete in the queue too. Late votes on commits that others had completed did the same.
3. The replica could not report that it was behind, because a report needs a block. Decisions therefore awaited it for the whole answer window.
4. The benchmark stopped waiting, because the status shows a lagging replica as unresponsive. It also stopped at any failed read of the status.

**Fix.**

- A vote leaves the mempool when the ledger would ignore it.
- While a replica lags too far to propose and has queued votes, it requests no ballot. Those that are still owed follow later, as paced late ballots.
- Its status then says that it catches up, so its peers await it no longer than a stopped one. Its ballots still count for payment.
- Late votes get a third of a budget that the other votes would use up. The refunds of those enlarge the budget. This case was calculated, and has only a unit test.

**Measured** once each, on seven nodes and five cores at 1,000 claims a second for 60 s. Two nodes ran 15% of the time for the first 40 s, or 20% with `61b2c117`.

| Build | p50, p99 of a decision | After the slow nodes run freely |
|---|---|---|
| `61b2c117` | 7.3, 11.8 s | Payments follow by 90 s, after 37,000 repeated model calls of a slow node. It sends obsolete votes until 112 s. |
| `c335b3e4` | 8.7, 10.0 s | No recovery under load. 52,629 payments wait when the benchmark stops. |
| With "Withdraw obsolete votes from the mempool, …" | 5.4, 9.9 s | 28,236 payments waited. All follow by 61 s. |
| Also "Let no decision await a replica that lags too far to propose" | 2.5, 9.8 s | 39,841 payments waited. All follow by 74 s. |

**Limits.** A replica whose executor alone is slower than the load orders no vote until the load falls. One that lags by a few seconds still proposes, and is awaited,
so the p99 above stays at the answer window: the slow nodes took about 10 s to fall that far behind. Both stay open, and `TestReplicaWithASlowExecutorNeitherDelaysDecisionsNorWithholdsBallots` is expected to fail on each.
The first needs a faster machine or a lower load: a replica must execute an admission before it can vote on it, and slowing the admissions to its pace would let one liar stop them. No fix of the second was tried.

**Tests.** `TestReplicaWithASlowExecutorAccumulatesAndOrdersNoObsoleteVotes`, `TestReplicaTellsItsPeersAtOnceWhileItLagsTooFarToPropose`,
`TestLateVotesGetAShareOfABudgetThatTheOtherVotesExceed`, `TestRemovedVotesLeaveEachReportBehindTheRemainingOnes` and `TestLateBallotsAreExpectedOfARunningHonestReplicaThatLags`.
