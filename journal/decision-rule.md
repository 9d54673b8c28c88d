# The decision rule

## Problem

A plain threshold trades payable claims against wrong commits. With 9 of 13, four colluders and
one drifted family commit about 900 wrong answers per million. With 10, four dead replicas stop
every commit. The starting rule was 9, or 10 when active replicas of two families dissent. The
goal was to beat it on both axes.

## Options

Each is a comparison rule in `internal/sim/frontier`, computed from the same answers, with
colluders that adapt to each rule. Cells are semantic commits, then wrong commits per million;
200,000 claims each, seed 1. "Pairs" places the colluders two each in two families.
`docs/reference/divergence.md` has the larger runs.

| case | any dissent needs 10 | a rival needs 10 | a rival needs 11 | a rival needs 12 | per-code |
|---|---|---|---|---|---|
| healthy | 99.08%, 0 | 99.58%, 0 | 99.56%, 0 | 99.43%, 0 | 99.79%, 45 |
| drift | 95.71%, 0 | 97.10%, 0 | 96.86%, 0 | 96.43%, 0 | 98.47%, 405 |
| two drifts | 85.21%, 35 | 90.18%, 35 | 89.19%, 35 | 87.97%, 35 | 94.76%, 1,550 |
| 4 silent, drift | 54.85%, 0 | 54.85%, 0 | 54.85%, 0 | 54.85%, 0 | 68.04%, 400 |
| collude, drift | 98.45%, 30 | 99.26%, 40 | 99.08%, 10 | 98.92%, 10 | 99.64%, 42,895 |
| collude in pairs, drift | 97.58%, 270 | 98.10%, 295 | 97.88%, 275 | 97.45%, 50 | 99.03%, 47,820 |
| collude, shared errors | 98.81%, 95 | 98.94%, 230 | 98.89%, 195 | 98.86%, 195 | 99.29%, 8,675 |
| collude in pairs, shared errors | 98.97%, 1,830 | 99.14%, 1,970 | 99.11%, 1,955 | 98.67%, 335 | 99.46%, 13,710 |

**A rival instead of any dissent.** When a wrong answer has nine supporters, the other replicas
are right, so they agree with each other. When the right answer has nine, the others are usually
wrong in different ways. Counting only dissenters of two families that agree with each other gains
0.5 to 5 points of semantic commits by itself, and adds a few wrong commits.

**A rival as a veto (12).** Rivals are so rare among honest errors that they can be given much
more weight. By itself this costs 0.15 to 2.2 points and removes three quarters or more of the
wrong commits in three of the four collusion rows. The guess was that 11 would do; it does not,
because well-placed colluders reach exactly 11. The real cost is latency: a decision must wait for
12 supporters, and the median goes from 3.25 s to 4.5 s under drift. It also lets two replicas
block a claim.

**Per-code agreement** falls back to agreement on verdict and amount, and commits the codes that
most supporters give. It is the only option that helps with four replicas silent. It also commits
code sets that most honest replicas reject, 8,498 times in 200,000 claims under collusion.
Requiring nine votes for or against each code would be safe, but with nine voters that is the same
as agreeing on the set. Rejected.

## Choice

A rival needs 10, and calibration raises that to 12 (`Caution`) while a baseline is at least 10%
or rivals appear on more than 0.45% of claims. A healthy committee keeps the lower latency and
still commits with any three replicas faulty; a committee at risk gets the veto.

The table suggested a gain on both axes under drift and collusion. Runs of 1 to 5 million claims
(seed 7) showed that this was partly noise, and the result is narrower:

| case | starting rule | as built |
|---|---|---|
| healthy | 99.06%, 0.6 | 99.58%, 0.6 |
| drift | 95.74%, 4.4 | 96.45%, 4.4 |
| two drifts | 85.18%, 24 | 88.02%, 24 |
| collude | 99.77%, 1 | 99.91%, 4 |
| collude, drift | 98.48%, 10 | 98.96%, 15 |
| collude, shared errors | 98.79%, 90 | 98.87%, 172 |
| collude in pairs, drift | 97.61%, 324 | 97.48%, 75 |
| collude in pairs, shared errors | 98.96%, 1,858 | 98.69%, 342 |

Without liars it commits more at the same risk. Colluders spread one per family get somewhat more
wrong commits, because the honest dissenters of one family have sometimes slipped to a third
answer. Colluders in pairs get a quarter to a fifth as many. An attacker chooses the placement,
so the worse placement matters more. No row improves strictly on both axes.

A first cluster run of `collusion.yaml` had the same outcome mix, but broke the 30 s promise for
24% of claims while other work held the machine at ten times its capacity. At a third of that load,
p99 was 8.5 s.

## What did not yield

- **Four silent and one family drifted.** Nine voters must all agree, and four of them may be
  Byzantine, so any smaller number can commit against the honest majority. It stays at 55%.
- **Three colluders that are a whole family.** When two other families share an error, the only
  dissent is one family, which looks exactly like that family's own slip on 1.5% of claims. No
  contest rule changes its 5,300 per million at 1% shared errors. A payout tier does, for the
  amounts that it covers.

## Early decisions

A commit is made once no awaited vote could contest it, and an abort once no verdict can reach
nine. A contested candidate waits for its last votes although they cannot rescue it, because its
dissenters may become abstaining meanwhile; `journal/standing.md` has the numbers. All evaluations
of one claim take 3.5 µs together, and calibration 3 µs.
