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
