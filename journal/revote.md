# Second ballots

## Problem

With four replicas dead, a commit needs all nine others. One divergent or malformed answer sent 15% of
claims to a person, and 45% with a drifted family. Most of those errors do not repeat on another call.
A second draw, however, is also a second chance for a wrong answer to find supporters.

## The rule

| option | result |
|---|---|
| The second ballot replaces the first. | Rejected by reasoning: a right dissenter that errs on its second call would withdraw the contest that protects the claim. |
| Second ballots matter only if the first ones miss a commit. | Rejected by reasoning: it keeps every wrong commit of version 1 and can only add more. |
| Last answers support, both ballots contest, and first ballots settle. | Chosen. Without second ballots it is the rule of version 1, so one implementation verifies both. |

The first implementation found a contest through windows over the ballots. With two ballots for each
replica it became a test on pairs of dissents, which the rule and calibration now share.

## When to ask

Asking every dissenter at once would cost a healthy committee calls that it does not need. Asking after
the last first ballot would put two model latencies in sequence. The ledger asks once a form has f+1
supporters and the outstanding first ballots cannot complete it. Four replicas that are reachable and
withhold their votes defeat that condition alone, because their ballots always could. Reports therefore
carry a second watermark at half of the window, after which outstanding ballots are not counted on.
With it, `late` has the payable share of `silent`, and a healthy committee casts 0.09 second ballots a claim.

A weaker outcome is no longer decided as soon as it is certain on first ballots. One abstention among
nine live replicas would otherwise abort the claim before any form led.

## The frontier

A million claims in each case, seed 7. Cells are semantic commits and wrong commits per million. Version 1
was measured on five million other draws. The paired column applies its rule to the first ballots of the same
million claims, never cautious and always cautious, and without the tier. It isolates the revote from sampling error.

| case | version 1 | paired wrong commits without a revote | version 2 | second ballots per claim |
|---|---|---|---|---|
| `healthy` | 99.6%; 0.2 | 1, 1 | 99.8%; 1 | 0.09 |
| `drift` | 96.4%; 3.4 | 6, 6 | 98.1%; 6 | 0.45 |
| `two-drifts` | 88.0%; 23 | 29, 29 | 92.5%; 29 | 0.78 |
| `shared` | 98.4%; 55 | 49, 49 | 98.6%; 49 | 0.09 |
| `silent` | 85.1%; 0 | 0, 0 | 93.9%; 0 | 0.23 |
| `silent-drift` | 54.8%; 0 | 0, 0 | 79.4%; 0 | 0.78 |
| `flip` | 85.2%; 0 | 0, 0 | 93.9%; 0 | 2.78 |
| `flip-drift` | 55.8%; 0 | 0, 0 | 79.6%; 0 | 3.67 |
| `inflate` | 91.7%; 0 | 0, 0 | 96.5%; 0 | 1.57 |
| `skew` | 99.9%; 0 | 0, 0 | 99.9%; 0 | 0.03 |
| `invalid` | 85.1%; 0 | 0, 0 | 93.9%; 0 | 0.21 |
| `mute` | 85.1%; 0 | 0, 0 | 93.9%; 0 | 0.23 |
| `late` |  | 1, 1 | 93.9%; 0 | 0.23 |
| `rush` |  | 1, 1 | 96.8%; 1 | 1.50 |
| `collude` | 99.9%; 2.8 | 2, 2 | 99.9%; 2 | 0.13 |
| `collude-drift` | 98.9%; 18 | 37, 27 | 98.9%; 27 | 0.46 |
| `collude-drift-malformed` | 98.4%; 18 | 31, 23 | 98.9%; 29 | 0.68 |
| `collude-drift-pairs` | 97.5%; 71 | 413, 84 | 98.3%; 76 | 0.60 |
| `collude-shared` | 98.9%; 179 | 224, 185 | 98.9%; 185 | 0.13 |
| `collude-shared-pairs` | 98.7%; 347 | 1,925, 348 | 98.8%; 325 | 0.15 |
| `collude-shared-family` | 99.8%; 5,121 | 5,005, 5,002 | 99.9%; 5,007 | 0.16 |
| `collude-shared-family-tier` | 98.6%; 4,522 | 5,005, 5,002 | 98.9%; 4,481 | 0.18 |
| `poison` | 68.1%; 0 | 0, 0 | 83.0%; 0 | 0.93 |
| `poison-pairs` | 69.5%; 0 | 0, 0 | 82.4%; 0 | 0.85 |
| `poison-revote` |  | 0, 0 | 75.8%; 0 | 0.41 |
| `poison-greedy` | 78.6%; 0 | 0, 0 | 93.4%; 0 | 0.94 |
| `poison-frame` | 95.3%; 0 | 0, 0 | 95.9%; 0 | 0.24 |
| `poison-frame-collude` | 93.7%; 18 | 27, 27 | 95.8%; 27 | 0.65 |

The revote adds wrong commits in one case. In `collude-drift-malformed`, a malformed reply used to hide a
member's share in its family's error, and the second call repeats that error. Seeds 7, 8 and 9 gave 29, 22
and 17, against 23, 18 and 15 paired: about 4 more per million. On seed 7 that is the level of
`collude-drift`, where few replies are malformed. With colluders in pairs it removes some, because a second
ballot that turns to the right answer contests.

## Poison

Liars that withhold their support no longer stop a claim, so `poison` rose from 68% to 83%. `poison-revote`
adapts: one liar copies the honest dissent, and no second ballot settles that contest. It left 75.8%, and 73.0% once it also
copied wrong verdicts. The copy was free: it prevented the revote, so no form had nine supporters and calibration charged nobody.

Each cell is the lowest payable share over three or four blocking rates of that stronger attack, on 40,000 claims with the coldest
replicas as liars. The tolerance is that for a cold replica in a family at 3%.

| option | payable | result |
|---|---|---|
| no change; tolerance 8% | 73.0% | |
| tolerance 4% | 77.0% | Copies stay free. |
| a revote for every contested form that lacks supporters; tolerance 5% | 78.8% | Every real split would cost a revote. |
| the same with 4% | 85.4% | The margin is below the 1.5 points by which a baseline can lag. |
| a revote only if one supporter is missing; tolerance 4.5% (chosen) | 80.0% for copying alone, on a million claims | |

A liar that copies only as often as its tolerance allows was not built, and may leave about 78%. Letting a retracted dissent stop
contesting would defeat copying entirely, but gives up the rule that a revote never erases dissent. Charging a copy twice would let
liars frame an honest replica at half the divergence. Liars in two pairs raise their own baselines, keep the tolerance of 8% and leave 70.9%. Taking the
tolerance from the other families would stop that, but would expose an honest family that is worse than the rest to framing.

Liars that frame one hot honest replica make it abstaining on 56% of claims if all families diverge on 4.4%, and on none at 3%. That
was the same with tolerances of 8%, 5% and 4% for cold replicas, so this change does not cause it. It is an open weakness.

No row of seed 7 gained more than two wrong commits from this change and the six parallel calls. These are wrong commits per million
on five million claims, seeds 7 to 11. Each rise over version 1 is within 1.5 standard errors.

| case | version 1 | version 2 |
|---|---|---|
| `healthy`, `drift`, `two-drifts`, `shared` | 0.2, 3.4, 23, 55 | 0.6, 5.2, 25, 52 |
| `collude` | 2.8 | 4.0 |
| `collude-drift`, `-malformed`, `-pairs` | 18, 18, 71 | 20, 22, 58 |
| `collude-shared`, `-pairs`, `-family` | 179, 347, 5,121 | 179, 273, 5,126 |
| `poison-frame-collude` | 18 | 20 |

## On real processes

One run each of `scenarios/models/`, with hedging, on 32 cores at a load average near 100.

| scenario | payable | p99 |
|---|---|---|
| `four-dead` | 93.8% | 6.5 s |
| `four-dead-drift` | 81.3% | 7.2 s |
| `four-late` | 93.7% | 9.5 s |
