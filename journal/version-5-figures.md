# Figures of version 5 with the archive and shared releases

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

**Open: the last row is a regression.** In one further run the gateway held 15,044 descriptors, which is its new limit on connections, and the load generator used six cores.
The gateway closes a connection beyond that limit at once, so the likely cause is a storm of reconnections. That is not proved, and nothing was tried.
Candidates are a `429` with `Retry-After` or an early `202` near the limit, and a load generator that bounds its long polls as `quorate submit` does.

**The archive** at 750 claims a second on 18 vCPUs: 724 to 727 decisions a second, a p99 of 8.42 to 8.47 s, and 106 KB a claim. Records lagged by at most 0.62 s and rationales by 15 s.
The archiver took 3.4 to 3.6 ms a claim beside the nodes' 15.0 to 15.4 ms. At 11 a second it took 12 to 13 ms, and the nodes' time did not change measurably.
