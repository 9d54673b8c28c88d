# Figures of version 6

The runs use [the method of version 5](version-5-figures.md#the-final-build): three alternating runs of two builds with the same fresh seeds, on an otherwise idle machine with 32 AMD EPYC vCPUs.
No run broke a promise or left a claim undecided.

## Faults and capacity

The host made the vCPUs wait for 17, 8 and 72 s in the runs of `61b2c117`, and for 10, 165 and 69 s in those of `aa35ed44`. Neither build refused a claim, except at 4,500 a second.

| Condition | p99 (s), `61b2c117` | p99 (s), `aa35ed44` | p99 until payment (s), `aa35ed44` | Payable at the end (%), release → new |
|---|---|---|---|---|
| Recorded answers, healthy | 8.42, 8.39, 8.41 | 8.43, 8.42, 8.41 | 8.41, 8.39, 8.37 | 91.2, 92.8, 93.0 → 90.3, 91.7, 92.7 |
| Recorded answers, four dead from the start | 8.40, 8.42, 8.41 | 8.41, 8.41, 8.42 | none was paid | 0 → 0 |
| One killed | 8.42, 8.41, 8.42 | 8.42, 8.43, 8.43 | 8.42, 8.41, 8.43 | 82.0, 84.7, 83.7 → the same |
| Four killed | 8.41, 8.42, 8.41 | 8.42, 8.41, 8.42 | 8.42, 8.40, 8.34 | 12.3, 11.1, 10.0 → 12.2, 11.2, 9.8 |
| One paused | 8.42, 8.40, 8.43 | 8.42, 8.42, 8.42 | 48.2, 51.9, 49.8 | 90.6, 92.4, 92.9 → the same |
| A family's outage | 8.43, 8.43, 8.39 | 8.41, 8.41, 8.42 | 61.6, 63.1, 62.0 | 87.9, 90.4, 90.1 → the same |
| Rolling restart with `SIGKILL` | 8.74, 8.72, 8.67 | 8.67, 8.73, 8.66 | 8.40, 8.42, 8.40 | 91.3, 92.2, 92.6 → **87.7, 89.0, 90.3** |
| A burst, and one killed | 13.07, 9.24, 9.14 | 9.17, 9.17, 9.43 | 9.17, 9.17, 9.43 | 85.4, 85.7, 85.1 → the same |

The rolling restart shows [the cost of not redrawing an answer](bugs/repeated-call-replaces-denial.md): 2 to 4 points more need a person.

| Measure | `61b2c117` | `aa35ed44` |
|---|---|---|
| CPU ms per claim at 11 a second | 133, 127, 137 | 128, 124, 157 |
| At 100 | 28.7, 28.0, 28.5 | 27.8, 27.1, 31.3 |
| At 700 | 13.7, 12.6, 12.9 | 13.7, 13.2, 14.6 |
| p99 (s) at 700 | 8.39, 8.38, 8.39 | 8.22, 8.22, 8.23 |
| p99 (s) at 2,500 for 15 s | 8.64, 8.60, 8.81 | 8.50, 8.37, 8.52 |
| KB written per claim at 11 | 786, 767, 796 | 797, 797, 848 |
| Offered 4,500 over HTTP/2: decided a second | 2,173, 2,149, 2,061 | 2,200, 1,974, 2,254 |
| p99 (s); refused (%) | 18.6, 16.9, 19.4; 14, 22, 26 | 14.9, 13.4, 13.2; 26, 29, 35 |
| The same over HTTP/1.1: decided a second | 2,348, 2,259, 2,038 | 2,583, 1,613, 2,537 |
| p99 (s); refused (%) | 9.7, 11.0, 12.9; 38, 39, 38 | 9.2, 25.5, 9.7; 34, 29, 35 |
| Exported claims a second | 3,043, 3,097, 3,001 | 2,977, 2,729, 3,035 |
| Verified a second | 6,468, 6,195, 6,067 | 7,397, 6,020, 6,485 |
| Random audits a second | 377, 439, 371 | **343, 332, 340** |

Random audits are about a tenth slower, probably because steady reads wait up to 10 ms longer. That was not profiled.

`sim frontier --seed 7 --claims 200000` on `a244bd2a` gave the earlier figures for the simulated models. With recorded answers it settled 95.10%, and 1.09% were wrong, or 1.75% beside colluders at the replicas 3, 6, 9 and 12.

## The target load

`healthy.yaml` for 60 s. The host took up to 10% of the release's time and up to 6% of the new build's, so the release's first two runs are worse than usual.

| Measure | `61b2c117` | `804186ba` |
|---|---|---|
| p99 of live claims (s) | 13.01, 12.40, 8.87 | 8.65, 8.58, 8.55 |
| p99 of the archive's lag (s) | 73, 141, 104 | 16.0, 17.6, 15.5 |
| The nodes' CPU ms per claim | 49.4, 54.5, 45.3 | 27.7, 27.1, 27.0 |
| The archiver's | 17.3, 35.1, 23.9 | 4.4, 4.3, 4.2 |

The last fixes cost nothing measurable. The host took up to 10% and 14% of the time in the third pair, and the first run had twice the usual system time.

| Measure | `aa35ed44` | `1bbb1044` |
|---|---|---|
| p99 of live claims (s) | 9.20, 8.34, 8.82 | 8.36, 8.33, 8.73 |
| p99 until payment (s) | 9.15, 8.32, 8.71 | 8.33, 8.31, 8.70 |
| p99 of the archive's lag (s) | 16.1, 13.4, 16.4 | 13.4, 13.3, 15.8 |
| The nodes' CPU ms per claim | 28.7, 25.0, 26.5 | 25.2, 24.5, 26.3 |
| The archiver's | 5.0, 3.8, 4.2 | 3.9, 3.7, 4.2 |

## Slow models

`reasoning.yaml --rate 320 --duration 130s --via http` **refused 26% of the claims in both builds**, and the overhead had a p99 of 0.49 to 0.59 s in the release and 0.41 to 0.43 s in `804186ba`.
With `--via https`, `1bbb1044` refused none, so the cause is probably the gateway's limit on connections, of which HTTP/1.1 needs one for each claim. The overhead had a p99 of 0.46, 2.40 and 0.46 s; the host made the vCPUs of the second run wait for 1,205 s.
