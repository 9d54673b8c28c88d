# Whom a tally waits for

## Problem

Nine supporters must wait while an outstanding vote could still contest them, and a tally stays
open until the late votes have reached calibration. A dead or mute replica would hold both until
expiry, 20 s later. The ledger has no clock, and every node must reach the same judgement.

## Options

These were compared by reasoning and with the scripted cases in `settle_test.go`, not by measurement.

| signal | failure |
|---|---|
| No vote on recently expired tallies | Takes 20 s to notice anything. Kept for very low rates. |
| No vote for some rounds | Marks everybody on an idle committee. |
| Missed k tallies that reached a quorum of votes | At 4,000 claims/s, 32 tallies are 8 ms. |
| Close every tally without a mute replica | A node cancels its model call when the tally closes, so a slow replica would never vote again. |

## Choice

- **Silent**: no delivered block for 128 rounds, which is at least 2.6 s. Any block restores it.
  The limit was 40 rounds until a review showed that one faulty replica can hold up an honest one's
  blocks for longer, up to the garbage-collection depth, and so abort claims. The price is that the
  claims that abort after a real failure do so 1.8 s later: the p99 latency of `kill-four.yaml`
  rose from 1.3 to 2.7 s on 8 vCPUs, with the same pause of 0.85 s.
- **Lagging**: no delivered block is of the last 40 rounds. A semantic commit does not
  wait for it, and every other outcome does. Without this state the claims that one staller could
  contest waited for it, and `bench/scenarios/leader-stalls.yaml` had a p99 overhead of 992 and
  996 ms. Counting it as silent gave 135 to 137 ms, but with four stallers semantic commits fell
  from 99.5% to 96.6%, and an abort costs more than a second. The lagging state keeps 99.5%. The
  claims that need the staller's vote still wait for it, so the p99 of that 8 s scenario depends on
  the seed: 129, 138, 141, 197, 200, 547, 806 and 989 ms on a busy machine, and 200 ms over 50 s.
  A delay just under 40 rounds still
  reaches the claims that the replica could contest.
- **Mute**: since its last vote, 32 tallies reached a quorum without it and 200 rounds (at least
  4 s) passed, or 2 such tallies expired. Any vote restores it, and every eighth tally stays open
  for it.
- A decision always waits for at least a quorum of replicas. Without this, five late replicas would
  abort every claim at its first vote.
- The watermark of an excluded replica counts. Consensus still uses its blocks, so ignoring it could
  stop expiry while commits continue.
- Tallies are evaluated once per commit instead of once per vote. No client sees the middle of a
  commit, so this decides no later and counts more votes.

A Byzantine replica that votes on only some claims stays responsive. It can delay the claims whose
outcome depends on it until they expire, and no longer.
