# Figures of version 5 with the archive and shared releases

## The final build

Three alternating runs of `11656d35` and `fba09264`, on an otherwise idle machine with 32 AMD EPYC vCPUs, through a gateway. Both builds had the same fresh seeds.
Eight clusters ran side by side on four vCPUs each, for 90 s (the burst for 30 s). The host disturbed the release's first run, with 132 s of waiting for vCPUs against 3 to 31 s in the others.
No run broke a promise or left a claim undecided, and the new build refused none. The release does not report the time until payment or the refused share.
Its p99 covers the whole run, and the new build's counts from the onset of the fault.

| Condition | p99 (s), `11656d35` | p99 (s), `fba09264` | p99 until payment (s) | Payable at the end (%), release → new |
|---|---|---|---|---|
| Recorded answers, healthy | 8.23, 8.19, 8.20 | 8.41, 8.38, 8.39 | 8.40, 8.34, 8.37 | 93.1, 91.0, 90.2 → 93.3, 91.7, 90.6 |
| Recorded answers, four dead from the start | 19.36, 19.26, 19.02 | 8.41, 8.40, 8.41 | none was paid | 82.0, 82.2, 83.5 → 0, 0, 0 |
| One killed | 20.19, 20.17, 20.17 | 8.42, 8.43, 8.43 | 8.42, 8.41, 8.42 | 90.8, 91.6, 90.7 → 83.2, 83.6, 84.8 |
| Four killed | 20.29, 20.18, 20.18 | 8.40, 8.41, 8.41 | 8.33, 8.29, 8.38 | 83.5, 83.4, 84.2 → 11.8, 12.6, 9.8 |
| One paused | 20.16, 20.18, 20.17 | 8.44, 8.43, 8.43 | 47.7, 44.3, 48.0 | 91.9, 91.5, 91.6 → 92.5, 92.1, 92.1 |
| A family's outage | 19.38, 19.48, 19.27 | 8.44, 8.38, 8.57 | 62.2, 42.2, 61.8 | 83.9, 86.5, 83.5 → 90.0, 91.6, 89.2 |
| Rolling restart | 15.87, 13.03, 15.50 | 8.72, 8.74, 8.72 | 10.9, 9.7, 9.2 | 91.4, 91.4, 94.0 → 91.3, 91.7, 94.2 |
| A burst, and one killed | 23.22, 21.75, 21.86 | 9.43, 9.38, 9.19 | 9.43, 9.38, 9.19 | 93.3, 94.5, 94.3 → 83.9, 85.6, 85.2 |

The shorter wait has a price. While nodes stay dead, the claims that their ballots could dispute are not paid until a waiver, and the time until payment covers only the others.

The rates 11, 100 and 700 of `capacity.yaml` ran side by side on 4, 8 and 20 vCPUs, for 45, 35 and 25 s. The rate 11 had its data on a disk. The other rows had the whole machine.

| Measure | `11656d35` | `fba09264` | Goal |
|---|---|---|---|
| CPU ms per claim at 11 a second | 343, 316, 333 | 137, 125, 135 | a quarter: missed, at 0.40 |
| At 100 | 62.8, 58.4, 62.3 | 28.2, 27.6, 28.1 | a third: missed, at 0.45 |
| At 700 | 20.8, 19.1, 19.7 | 12.8, 12.5, 12.7 | half: missed, at 0.64 |
| p99 (s) of those nine runs | 8.22 to 8.48 | 8.32 to 8.39, and as long until payment | |
| KB written per claim at 11 | 2,290, 1,756, 1,693 | 805, 772, 784 | 600: missed |
| Exported claims a second | not run again | 2,908, 3,138, 2,912 | 2,000: met |
| Verified a second | not run again | 5,571, 5,925, 5,855 | 5,000: met |
| Random audits a second | not run again | 509, 484, 495 | 500: two misses |
| p99 (s) at 2,500 a second for 15 s | not run again | 8.62, 8.53, 8.58; until payment 8.59, 8.51, 8.52 | |

`sim frontier --seed 7 --claims 200000` settled 95.72% of the claims with recorded answers, and 1.09% were wrong. The simulated hard claims gave 95.61% and 1.02%.

### Against the first working version

`6f88c5c` and `cebd5b02` ran the same three rates alternately, with all data in memory. The first version paid at the decision. The new one refused no claim, and its p99 until payment was within 0.04 s of its p99.

| Claims a second | CPU ms per claim | Ratio of the medians | p99 (s) |
|---|---|---|---|
| 11 | 340, 324, 291 → 123, 126, 116 | 0.38 | 7.15, 6.30, 7.10 → 8.33, 8.34, 8.35 |
| 100 | 78.5, 73.9, 75.6 → 29.2, 27.9, 29.9 | 0.39 | 7.11, 6.93, 7.10 → 8.37, 8.37, 8.37 |
| 700 | 27.8, 25.2, 25.4 → 13.4, 12.4, 13.4 | 0.53 | 7.37, 7.11, 7.22 → 8.39, 8.38, 8.38 |

The wait is worse: the p99 by 1.2 s, and the median too, from 3.2 to 4.3 s.

### Offered 4,500 claims a second

The goal of deciding them all is missed, because all 32 vCPUs are saturated. The runs lasted 20 s unless noted. The second row is from `2b4d7c4e` or `c3923db6`, and alternated with the first.

| Build | Decided a second | p99 (s) | p99 until payment (s) | Claims refused | Reads refused, of about 90,000 |
|---|---|---|---|---|---|
| `11656d35`, HTTP/1.1 | 1,290, 2,633, 2,633 | 29.2, 24.0, 21.8 | not reported | 29%, 0, 0 | 41,530, 64,591, 63,497 |
| New, HTTP/1.1 | 1,967, 2,273, 2,169 | 15.5, 11.1, 10.5 | not recorded | 35%, 37%, 41% | 26,714, 9,703, 2,485 |
| `cebd5b02`, HTTP/2 | 2,258, 2,097 | 19.4, 17.8 | 18.4, 17.2 | 15%, 16% | 0, 0, with a p99 of 11 s |
| `2b4d7c4e`, HTTP/1.1, 30 s on a disturbed host | 1,093 | 75, which broke promise 5 | not recorded | 20% | not recorded |
| The same with HTTP/2 | 1,873 | 30 | not recorded | 30% | not recorded |

The release's better runs decide more claims, and refuse most reads. The new gateway answers them, with 5 cores instead of 2.2. The disturbed host made the vCPUs wait for 594 s.

### Slow models

`scenarios/models/reasoning.yaml --rate 320 --duration 130s` keeps about 25,600 claims in flight. In one run of `2b4d7c4e`, none was refused and each took 13.0 calls. The overhead had a p99 of 0.51 s and a maximum of 0.81 s.
[The target load](target-load.md#one-machine) has its own entry.

## Earlier builds

Three alternating runs of `11656d35` and of the new build, on an otherwise idle machine with 32 AMD EPYC vCPUs, through a gateway and with fresh seeds.
Scenarios ran side by side on separate vCPUs. The faults and the rates 700 and 4,500 are from `ed8b8fb6`, and the rest from `a2ab518e`.
[Finalization](finalization.md#measurements) has the earlier runs, including those of recorded answers.

| p99 of the wait (s), on four vCPUs | `11656d35` | New |
|---|---|---|
| Healthy | 8.28, 8.28, 8.27 | 8.38, 8.40, 8.37 |
| One killed | 20.18, 20.16, 20.17 | 8.41, 8.43, 8.42 |
| Four killed | 20.20, 20.18, 20.19 | 8.41, 8.40, 8.40 |
| One paused | 20.19, 20.18, 20.14 | 8.42, 8.41, 8.42 |
| A family's outage | 18.95, 19.51, 19.00 | 8.43, 8.45, 8.43 |
| Rolling restart | 14.33, 12.75, 14.34 | 8.75, 8.71, 8.69 |
| A burst, and one killed | 21.90, 21.70, 21.65 | 10.89, 9.29, 9.01 |
| The same on eight vCPUs | 21.51, 21.33, 21.42 | 8.81, 8.93, 8.74 |

The last row supports the guess that the burst's earlier miss of 11 s was a lack of processor time. No run of the new build in this table refused a claim.

| Measure | `11656d35` | New | Goal |
|---|---|---|---|
| CPU ms per claim at 11 a second | 327, 316, 337 | 174, 149, 151 | a quarter: missed |
| At 100 | 54, 50, 55 | 31, 30, 27 | a third: missed |
| At 700 | 21.1, 18.6, 18.8 | 14.2, 12.3, 12.3 | half: missed |
| KB written per claim at 11 | 1,777, 1,756, 1,818 | 852, 792, 820 | 600: missed |
| Exported claims a second | 96, 96, 97 | 2,449, 2,339, 1,873 | 2,000: one miss |
| Verified a second | 897, 917, 852 | 7,102, 7,145, 4,938 | 5,000: one miss |
| Random audits a second | 136, 139, 141 | 133, 130, 130 | 500: missed, and slightly worse |
| Refusals in a burst of 2,000 claims of 60 KB, on 16 vCPUs | 0 | 0 | 0; this setup does not reproduce the release's refusals |
| p99 (s) at 2,500 a second for 15 s | 11.8, 8.4, 8.9 | 8.6, 8.6, 8.6 | |
| p99 (s) at 3,500 a second for 15 s, through the Go client | 8.9, 8.6, 9.4 | 9.8, 9.9, 10.0 | worse |
| Decisions a second, offered 4,500 for 20 s | 1,546 (a disturbed host), 2,754, 2,770 | 1,724, 1,754, 1,615 | 4,500: missed, and worse |

The last row was a regression. The gateway closed every connection beyond its new limit at once, and the clients connected again.
It now [answers `429` before that limit](speed-goals.md#claims-a-second-through-a-gateway), with the results [above](#offered-4500-claims-a-second).

**The archive** at 750 claims a second on 18 vCPUs: 724 to 727 decisions a second, a p99 of 8.42 to 8.47 s, and 106 KB a claim. Records lagged by at most 0.62 s and rationales by 15 s.
The archiver took 3.4 to 3.6 ms a claim beside the nodes' 15.0 to 15.4 ms. At 11 a second it took 12 to 13 ms, and the nodes' time did not change measurably.
