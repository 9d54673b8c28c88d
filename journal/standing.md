# Baselines and standing

## Problem

Two requirements pull against each other. A replica that flips its verdicts must lose its power
to contest within 20 scored claims. The hottest member of a family at 25% divergence is itself at
33%, may be the only member on the new prompt, and must be abstaining on fewer than 1 claim in
100,000. A tally is scored only when it closes, about 5 s after admission, so at 11 claims/s a
change must be detected from about 100 samples to be seen within 15 s.

All figures below are from `quorate sim frontier`, which runs the production ledger. Variants
were built with `go build -overlay`, so the code has no switches.

## Scoring

A vote is compared with the plurality of the other families, if that plurality has more than f
members and no equal. Standings do not enter the plurality. Leaving abstaining replicas out would
sharpen it, but then a wrong standing could sustain itself.

## Baseline

Each member has a moving average and two CUSUMs; the family takes the median of the averages and
needs a majority of the CUSUMs. The baseline changes only together with a record, so the log and
`status` never disagree. On 100 seeds of each scenario, 2,200 claims each:

| change in family a | first record: median, worst | baseline error about 60 s after the change ends | anyone abstaining |
|---|---|---|---|
| ramp with a new prompt version | 8.5 s, 10.0 s | −4.1 to +3.1 points | 0 |
| jump, no new version | 8.2 s, 13.5 s | −4.3 to +4.6 | 0 |
| ramp, no new version | 30 s, 44 s | −4.3 to +3.0 | 0 |
| return from 25% to 3%, no new version | 10.0 s, 18.0 s (1 seed above 15 s) | −2.0 to +1.7 | 0 |
| one member every 30 s | 45 s, 54 s, when two of four have changed | −3.2 to +3.0 | 0 |
| two families | 8.5 s, 9.8 s | −4.2 to +2.5 | 0 |

That table used CUSUM limits of 4.9 votes upwards (from 3%) and 7 downwards. On a running cluster
they gave 15.6 s for one jump and 17.1 s for one return, against a goal of 15 s. The limit is the
sample count: the third of four members must gather the excess. A Monte Carlo model of the
detectors alone, with the largest family's temperatures and 20,000 changes per row, compared lower
limits with statistics that pool the other members and fire only if every such pool does:

| change | statistic | limit | claims to detect: median, p99 | above 80 claims | false alarms per million claims |
|---|---|---|---|---|---|
| up | majority of members | 4.9 | 31, 77 | 0.75% | 0.2 |
| | | 4 | 26, 66 | 0.27% | 2.4 |
| | mean of the others | 3.5 | 24, 60 | 0.04% | 3.6 |
| | any of the others | 4 | 17, 43 | 0 | 1.1 |
| down | majority of members | 7 | 59, 95 | 5.5% | 0.1 |
| | | 5 | 41, 73 | 0.30% | 1.0; 12 in a family of three |
| | mean of the others | 4 | 35, 64 | 0.06% | 0 |
| | any of the others | 5 | 34, 72 | 0.33% | 0 |

Pooling detects a jump sooner, but lets two liars in a family of four restart its baseline at
will. The limits are now 4.2 and 5.5, on the majority. A false alarm costs one record and a
baseline that is noisy for a few hundred claims.

That model missed one source of false alarms, which a capacity run then showed: a healthy family
whose baseline is a little too high drifts through the lower limit. On 500,000 healthy claims the real
code reported 2 decreases and 5 increases with the old limits, and 16 and 12 with the new ones. A
decrease is now detected only from a baseline of 6%, which gives 1 and 6.

Considered and not built: comparing a replica with its siblings on the same claim. It has no lag,
but it makes the published baseline irrelevant to standing, and the lag proved harmless.

## The detectors

Each is a CUSUM. If events have probability p and the tolerated rate is k, the sum reaches a limit
h with probability about exp(−θh), where θ solves p·exp(θ(1−k)) + (1−p)·exp(−θk) = 1.

| detector | tolerated rate | limit | why |
|---|---|---|---|
| diverges on most claims | 2/3 | 17 consecutive events | about 4e-8 at p = 0.33; a liar may agree once by accident and still be caught in 20 |
| above its family's baseline | 2 × baseline × temperature factor + 15 points, at most 55% | 20 | the margin covers the 50 claims by which the baseline lags a jump |
| blocks verdict commits | 1.25% | 20 | see below |
| blocks semantic commits | 8% | 20 | the same, for attacks that only stop payment |

Sums are capped at the limit, so a replica returns in at most about 400 scored claims, however
long it lied.

## What the first design missed

**Blocking.** Divergence alone cannot catch the best attack. Two liars contest and two abstain,
in rotation, so each diverges on half of the attacked claims and looks like an honest replica on a
new prompt. Without the two blocking detectors, attacking 30% of claims leaves 69.4% committed;
with them, 93.3%. They count only dissent that prevented a commit, which honest replicas rarely
cause.

A search over 6 placements, 4 attack rates and 2 noise rates (50,000 claims each) found no
strategy below 91.7% commits. Most of that loss needs no lie: four replicas that abstain whenever
an honest one slips cost 6.5 points, exactly as four dead ones would. The detectors bound the rest
at 1 point per liar.

**Framing.** The blocking detectors gave liars a new attack: copy an honest replica's error, and
let it share the charge. With one family drifted, a member of that family was abstaining on nearly
all claims, and semantic commits fell to 88.7%. Exempting the rival family that has drifted
furthest, as long as another rival is charged, brought that to no claims and 93.6%. The baseline
lags, so the attack still worked in the first 150 claims of a drift on 6 of 60 seeds. Using the
last 32 votes as well made it 0 of 60. In a healthy committee, framing at the verdict level kept
an honest replica abstaining on 0.33% of claims with a limit of 12, hence the limit of 20.

The ambiguity that remains is inherent. Four honest dissenters against nine who are wrong look
exactly like four liars against nine who are right. If two families share a wrong verdict, and
colluders join them, on more than about 1% of all claims, the honest dissenters become abstaining.

**False alarms lasted too long.** With a limit of 16, the hottest member of a drifted family was
abstaining on 81 of 5 million claims, above the target of 1 in 100,000. The estimate had counted
the alarms and not their length: the second detector had to drain to 0 before the replica
returned. The limit is now 17 and that detector releases at half its limit. Calibration alone, on
20 million claims with one or two families drifted, went from one episode of 35 claims to none.

**Bursts.** Tallies close in another order than votes are cast. A replica that starts to lie 2 s
into a burst has its lies scored among its earlier honest votes, and the first detector never
fired. Each replica now also keeps the 20 scored votes that it cast last; 19 divergent ones
suffice. Aborts among 3,300 claims, three seeds:

| | aborts |
|---|---|
| as built | 24, 40, 37 |
| without the order of votes | 32, 59, 61 |
| aborting a contested claim without waiting for its last votes | 29, 180, 179 |

## Frozen calibration

`TestFrozenBaselinesTreatDriftAsLying` freezes the baselines by rewriting the serialized state.
For whole runs, an overlay made `updateBaseline` return before it stores the estimate. With one
family drifting, three of its four honest members become abstaining for good; with two, five
replicas do. Commit rates then rise slightly (97.1% against 96.4%, 90.8% against 88.0%), which
was not the guess: ignoring honest dissent removes contests. That is the damage. With five
replicas unable to contest, the rule is close to a plain 9, and wrong commits were 100 per million
against 50 (5 in 50,000 claims, and 5 in 100,000; too few to be precise).

## Exact behavior in version 5

No score counts a replica on a claim whose committed form it agrees with. Nor does one count nine honest replicas that agree with each other, whatever
outcome four liars cause. Ballots after the decision can cause an exception if the honest amounts exceed one window.
A claim does not count if no form has most of the answers, or if five replicas agree on another form, because honest replicas disagree on such a claim.
Claims in flight count in the replica's favor, because a liar can choose which ones those are.
