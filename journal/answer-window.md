# The answer window and unreachability

## Problem

Version 1 stopped waiting for a replica that was lagging, silent or mute
([ledger-responsiveness.md](ledger-responsiveness.md)). All three counted rounds or other replicas' votes, and
Byzantine replicas influence both. Four instant votes muted honest dissenters whose models took 6 s, which
turned 40 of 40 contested aborts into wrong commits. An idle cluster made so few rounds that killing four
nodes delayed the next claim by 20 s.

## Choice

Each block ends with a report from its author's own clock, and a fact needs a quorum of reports. The
report is a payload item because the signed bytes of a header had to stay those of format 1.

## What failed on the way

While four replicas send no reports, the quorum's watermark is that of the slowest honest node. The
simulator's search exploited that in each of the first three.

| first design | failure | replacement |
|---|---|---|
| A node never ends a window while its own ballot is outstanding, and lengthens the window by its longest recent answer. | One call of 15 s made every claim in flight, and the next 32 to 64, wait about 20 s. | The hold ends once a later attempt is answered in time. The estimate ignores one sample in 16. |
| Without a quorum of answers, an attempt waits until it expires. | Two abstentions and withheld votes held a certain abort for 20 s. | After the window it is also decided once no commit is possible: 9.3 s. |
| A margin of 1 s, and 150 ms of wasted execution for each author. | Attacks on ordering reached waits of 10.06 and 10.42 s. | 0.7 s and 50 ms, changed together: 9.69 and 9.66 s. The report takes as long to order as the vote, so the margin need not cover ordering. |
| A decided tally closes once only unreachable replicas owe a vote. | After `kill-four.yaml`, the tallies with dissent closed in one group, and calibration raised two healthy families to 18.8%. | It closes once only absent replicas owe one, as weaker outcomes do. The next run had no such record. |

Counting abstentions toward the quorum that ends the wait was rejected at first, because four instant abstentions
would abort the claims that five fast replicas, and four that are slower than the window, could commit. That
protected nothing, since four instant denials do the same, and it let four withheld votes hold eight approvals and one
abstention for 20 s. The wait now continues only while more than f replicas owe a ballot. A second reading found
that this lost a claim to one family's outage and one slow call, so a replica without a model counts as owing one.

A replica that had lost data used to abstain on the claims in flight, which cost about 2,800 commits when six nodes were
restored at 500 claims a second. Votes of two incarnations are no evidence, so it now asks its model again.
[window-margin.md](window-margin.md) covers the margin.

After an interruption the window restarts instead of continuing. A node detects a stall up to 2 s late,
and its peers reconnect at different times, so a window that only paused could end before their votes arrive.

## Result

In the simulator, killing four replicas gave longest waits of 2.0 s when idle and 2.6 s at peak. On real
processes `kill-four.yaml` paused decisions for 1.8 and 2.0 s. Claims that needed a weaker outcome in the
first window after the kill waited up to 9.4 s, as designed.

## Execution time

The bound on wasted signature checks was per block, and one commit of 1,366 blocks took 12 s. It is now a
leaky bucket for each author, in estimated microseconds, so it also covers replayed batches. A larger
allowance lengthens the worst pause. A smaller one drops more batches of an honest node whose client
resubmits decided claims; 50 ms holds about a thousand such submissions.
