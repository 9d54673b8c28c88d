# Calibration on a running cluster

These runs tested the detectors of [standing.md](standing.md) on real processes.

## Rules version 1

`quorate bench FILE` at commit `fd924d5`, with 13 nodes and the load on one virtual machine of 8 vCPUs.
All files but the first two are in `scenarios/divergence/`. Nobody was excluded in any run, and no
honest replica was abstaining. A list of values starts with the file's seed, followed by three others.

| scenario | semantic, all commits | result |
|---|---|---|
| `drift` | 97.4%, 99.5% | baseline 24.9% for a true 25%, 60 s after the ramp |
| `collusion` | 99.0%, 99.8% | 1 wrong commit in 116,975, or 9 per million |
| `jump` | 97.7%, 99.8% | recalibrated after 7.6 s |
| `jump-unannounced` | 96.6%, 99.8% | after 10.4, 9.6, 7.9 and 7.4 s |
| `ramp-unannounced` | 97.7%, 99.7% | baseline 25.1%, 60 s after the ramp |
| `drift-back` | 97.9%, 99.9% | decrease detected after 10.9, **16.1**, 9.2 and 12.4 s; final baseline 3.1%, 1.6%, 3.1% and 3.1% for a true 3% |
| `rollout` | 98.0%, 99.5% | recalibrated 9.4 s after most members had the new prompt; final baseline 25.2% |
| `two-families` | 92.0%, 99.0% | baselines 25.1% and 26.4%, 60 s after the ramp |
| `flip-reform` | 99.0%, 99.7% | abstaining after 5.9 s; active 9.8 s (about 110 claims) after reforming |
| `flip-majority` | 98.1%, 99.3% | both abstaining within 5.2 s; active within 13.4 s |
| `flip-burst` | 92.9%, 98.4% | all four abstaining within 1.6 s; active within 10.2 s |
| `poison` | 67.9%, 91.9% | four liars can stop a third of automatic payments, and 8% of commits |

The goal for detecting a jump in either direction is 15 s. In the one run that missed it, a
`refinement` had lowered the baseline from 22.3% to 18.6% after 12.4 s.

A second run of each `flip` scenario used a build that logs every flipped and every scored vote. All
seven liars became abstaining at their 19th scored flipped vote. Claims are not scored in the order of
the votes, so 20 to 33 of a liar's honest votes were scored between its first flipped one and that one.

With the baselines frozen at 3%, `two-families` on the ledger alone makes six honest replicas
abstaining at times, one of them on 98% of 50,000 claims, and so unable to contest a wrong answer.

## Rules version 2

Three scenarios ran again, once each, on 32 cores that other work kept at a load average near 100.

| scenario | payable | result |
|---|---|---|
| `jump-unannounced` | 98.5% | recalibrated after 11 s; baseline 25.3% after 33 s |
| `flip-reform` | 99.8% | only the liar was ever abstaining |
| `poison` | 84.0% | one liar became abstaining, and no honest replica |

## The frontier of rules version 5

The command is `quorate sim frontier --seed 7 --claims 200000`.

The command runs simulated answers through the production ledger, in their order of arrival at 11.1 claims a second, until no commit waits.
The other rules decide the same ballots all at once. `--scenario FILE` measures your own committee, rates or recorded answers.

A claim is **settled** if a commit or its finalization sets the total without a person. That is **wrong** if it differs in meaning from the
reference answer. Liars know that answer, every honest ballot and the rule in force.

| in a case's name | meaning |
|---|---|
| `hard` | All families err together on hard claims, as in `scenarios/hard-claims/`. In the other cases they err independently. |
| `drift` | The largest family diverges on 25% of claims. |
| `shared` | Two families give one wrong answer on 1% of claims. |
| `silent`, or a behavior | Four replicas are dead or have that behavior, one in each family. |
| `pairs`, `family` | The four are two pairs, or a whole family and one more. |
| `tier` | A payout above $5,000 needs 12 supporters. |
| `copy` | The liars also copy honest replicas' errors. |
| `waived` | Once a minute, the admin waives the ballots of dead replicas and the dissent of marked liars. |

Each rule's cell is its **share of settled claims; wrong ones per million claims**. The last two
columns are Quorate's. The command prints further cases and rules.

| case | plain 9 | Quorate | aborts | overpaid per million claims |
|---|---|---|---|---|
| `hard-healthy` | 97.8%; 15,720 | 95.6%; 10,180 | 1.6% | $1.9M |
| `hard-drift` | 96.9%; 13,700 | 94.3%; 9,285 | 2.4% | $1.2M |
| `hard-silent`, waived or not | 86.8%; 4,440 | 86.8%; 4,440 | 4.6% | $820k |
| `hard-collude` | 100.0%; 26,065 | 96.4%; 12,125 | 1.2% | $2.5M |
| `hard-flip` | 87.2%; 5,485 | 4.9%; 5 | 4.1% | $0 |
| `hard-flip-waived` | 87.2%; 5,485 | 87.1%; 5,060 | 4.1% | $1.2M |
| `hard-poison` | 83.9%; 4,220 | 74.9%; 4,170 | 6.4% | $759k |
| `hard-poison-waived` | 83.9%; 4,220 | 83.8%; 4,220 | 5.8% | $759k |
| `hard-poison-copy-pairs` | 85.4%; 9,180 | 77.6%; 9,180 | 4.9% | $2.0M |
| `healthy` | 99.7%; 0 | 99.5%; 0 | 0.2% | $0 |
| `drift` | 97.9%; 0 | 96.9%; 0 | 1.0% | $0 |
| `collude-drift-pairs` | 98.7%; 3,010 | 97.7%; 85 | 0.7% | $8k |
| `collude-shared-pairs` | 99.8%; 5,430 | 98.8%; 355 | 0.4% | $68k |
| `collude-shared-family` | 99.8%; 5,425 | 99.7%; 5,180 | 0.1% | $1.3M |
| `collude-shared-family-tier` | 99.8%; 5,425 | 98.6%; 4,525 | 0.1% | $506k |
| `poison-pairs` | 83.4%; 0 | 74.4%; 0 | 7.5% | $0 |

Without a waiver, the payments of `hard-silent` wait four hours for the release timeout, and those of `hard-flip` wait for adjusters.
`collude-shared-family` is the worst placement of colluders that is known, because only one honest family remains to dissent.
In the two `poison` cases with `pairs`, the liars are the majority of two families. They raise their own baselines and with them the tolerance for blocking,
so the admin sees no mark on them.

In none of these cases was an honest replica excluded or abstaining, or a pair of honest replicas correlated.
The scenarios in `scenarios/divergence/` and `scenarios/hard-claims/` run such cases on real processes, with `quorate bench FILE`.
