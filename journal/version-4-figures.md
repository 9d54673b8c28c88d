# What rules version 4 and its defaults cost

Each table compares `3f16028` with a later build in three alternating runs of `quorate bench`, on an otherwise idle machine with 32 AMD EPYC vCPUs and the data in memory.
No run broke a promise. A cell with an arrow has the earlier build on its left.

## Waits

Seven clusters ran at once, through HTTP, on seeds 9401 to 9403. The first three rows ran for 100 s at `72f9578`, and the others for 60 s at `f041d29`.
Between those builds, an early commit came to need [a final payout](bugs/early-payout-depends-on-order.md), which did not move the wait for recorded answers.

| Scenario | p99 (s) | Payable (%) |
|---|---|---|
| recorded, healthy | 6.0, 6.4, 6.2 → 8.2, 8.2, 8.1 | 96.6, 94.4, 96.4 → 95.7, 94.3, 95.8 |
| recorded, four die at the start | 6.7, 6.8, 6.9 → 18.9, 19.1, 19.1 | 94.5, 92.2, 93.8 → 85.8, 84.8, 85.5 |
| recorded, `fast` | 4.8, 4.8, 4.7 → 4.9, 4.9, 4.8 | 96.8, 95.9, 96.5 → 96.5, 95.3, 96.3 |
| recorded, healthy | 5.9, 6.6, 6.1 → 8.2, 8.2, 8.2 | 97.3, 95.8, 97.2 → 97.0, 95.9, 96.8 |
| `hard-claims/healthy` | 5.9, 5.8, 5.7 → 8.2, 8.2, 8.2 | 90.6, 95.7, 92.8 → 90.6, 95.4, 92.5 |
| `hard-claims/burst` | 7.1, 6.6, 6.6 → 8.9, 9.0, 8.9 | 93.4, 95.0, 94.2 → 93.3, 94.9, 93.9 |
| `hard-claims/poison` | 9.6, 9.6, 9.6 → 8.2, 8.2, 8.2 | 75.2, 78.4, 78.2 → 67.8, 71.5, 71.0 |
| `models/healthy` | 5.0, 5.4, 4.9 → 8.2, 8.2, 8.2 | 95.7, 98.2, 98.4 → 95.5, 97.6, 97.7 |
| `models/four-late` | 10.5, 10.7, 10.5 → 18.2, 18.2, 18.2 | 92.2, 93.9, 92.2 → 95.5, 97.6, 97.7 |
| burst beside four `mute` replicas | 9.6, 9.8, 9.6 → 22.2, 22.4, 22.1 | 93.7, 92.8, 93.0 → 85.0, 84.3, 83.9 |

In about 3,230 claims each, the wrong commits of the first three rows fell from 41 to 34, from 39 to 17, and from 45 to 43.

Seven rows were repeated at `a2d399c` on seeds 9501 to 9503, after the [exchange of timer ages](bugs/restart-resets-timers.md) and the [wider caution](bugs/disputes-evade-caution.md).
The first five shared 20 vCPUs. No claim got `429`.

| Scenario | p99 (s) | Payable (%) |
|---|---|---|
| recorded, healthy | 7.3, 6.1, 6.3 → 8.2, 8.2, 8.1 | 95.6, 95.3, 95.4 → 95.0, 94.8, 94.8 |
| recorded, four die at the start | 7.5, 6.8, 6.6 → 18.9, 19.1, 19.1 | 93.0, 92.7, 93.1 → 84.9, 85.7, 86.1 |
| recorded, `fast` | 5.0, 4.8, 4.7 → 5.2, 5.2, 4.7 | 96.6, 96.2, 95.8 → 95.7, 95.8, 95.4 |
| `hard-claims/burst` | 7.3, 6.4, 6.6 → 9.3, 8.9, 8.8 | 94.1, 94.4, 93.9 → 93.9, 94.3, 93.9 |
| `hard-claims/poison` | 9.6, 9.5, 9.6 → 8.2, 8.2, 8.2 | 76.2, 79.1, 77.8 → 68.7, 71.5, 70.7 |
| burst beside four `mute` replicas, 8 vCPUs | 9.6, 9.6, 10.1 → 22.6, 22.2, 22.3 | 94.1, 93.9, 93.4 → 85.7, 85.1, 83.8 |
| the same on 4 vCPUs | 11.3, 10.0, 10.5 → 26.9, 24.9, 24.1 | 94.1, 93.9, 93.4 → 85.7, 85.1, 83.8 |

## Bursts on few processors

A burst of 2,000 arrived 15 s into a run of 20 s, at `8a4c5ab`. Testers had seen aborts and long waits on an overloaded machine, with both builds.

| vCPUs for 13 nodes, and replicas | Longest wait (s) | Refused with `429` |
|---|---|---|
| 8, healthy | 6.8, 6.8, 6.5 → 9.3, 8.9, 9.0 | none |
| 4, healthy | 12.6, 8.6, 8.1 → 11.1, 9.8, 10.0 | none |
| 8, four `mute` | 10.9, 10.9, 11.4 → 22.7, 22.4, 22.4 | none |
| 4, four `mute` | 15.6, 14.6, 12.8 → 26.0, 24.4, 24.8 | none |
| 2, healthy, with calls of 1.5 s | 14.7, 13.0, 11.4 → 14.2, 14.2, 12.6 | 1,098, 311, 842 → 815, 0, 448 |

## Capacity

At `bad9c83` and 2,500 offered claims a second, the decisions a second went from 2,360, 2,207 and 2,471 to 2,207, 2,397 and 2,441.
The p99 went from 7.0, 8.2 and 6.0 s to 9.7, 8.4 and 8.3 s. The host delayed the virtual processors in the slowest run of each build.

## After the fixes for overdue dissents and distant replicas

`e62ff0e` was measured on seeds 9601 to 9603, with six clusters at once. The recorded rows had 4 vCPUs each. The host delayed the virtual processors 2.4 times as long for the later build, by the medians, so the manual keeps the earlier figures.

| Scenario | p99 (s) | Payable (%) |
|---|---|---|
| recorded, healthy | 6.7, 7.0, 6.0 → 8.6, 8.3, 8.3 | 95.7, 95.3, 96.0 → 95.1, 94.4, 95.3 |
| recorded, four die at the start | 6.8, 7.6, 6.8 → 18.7, 19.4, 18.9 | 93.7, 93.1, 93.0 → 86.3, 85.2, 85.7 |
| recorded, `fast` | 5.2, 5.4, 4.3 → 5.9, 5.3, 4.8 | 96.5, 96.2, 96.8 → 96.1, 95.8, 96.4 |
| `hard-claims/burst`, 8 vCPUs, no `429` | 7.6, 11.3, 7.4 → 9.4, 10.9, 10.5 | 94.6, 94.5, 95.1 → 94.6, 94.3, 95.0 |

The burst beside four `mute` replicas had a p99 of 39 to 40 s in these runs. About 165 earlier claims were still pending, so as many of the burst waited in the load generator, whose `max_in_flight` was 2,000, before they were sent.
With `max_in_flight` at 4,000, at `b570273` and without delays by the host, no claim got `429`:

| Burst of 2,000 | Longest wait (s) | Payable (%) |
|---|---|---|
| 8 vCPUs, healthy | 8.8, 8.8, 7.5 → 9.0, 9.0, 8.8 | 94.8, 94.4, 95.3 → 94.6, 94.3, 95.0 |
| 8 vCPUs, four `mute` | 10.7, 10.4, 10.7 → 22.2, 22.3, 22.3 | 91.8, 91.4, 92.1 → 84.3, 84.2, 84.5 |
| 4 vCPUs, four `mute` | 11.3, 12.1, 10.8 → 25.7, 23.8, 24.9 | 92.1, 91.1, 91.6 → 84.3, 84.2, 84.5 |

## After the limit on admissions beside slower endpoints

`20cbe3e` was measured on seeds 9701 to 9703, with six clusters at once and `max_in_flight` at 4,000 for the bursts. No claim got `429`. The manual's rows for recorded answers are these.

| Scenario | p99 (s) | Longest wait (s) | Payable (%) |
|---|---|---|---|
| recorded, healthy, 4 vCPUs | 6.3, 6.7, 6.1 → 8.2, 8.2, 8.2 | 9.5, 8.1, 8.2 → 8.3, 8.2, 8.2 | 96.4, 96.3, 95.5 → 95.9, 95.3, 95.0 |
| recorded, four die at the start, 4 vCPUs | 6.8, 7.3, 7.0 → 18.9, 19.0, 19.2 | 10.2, 10.2, 9.9 → 20.0, 19.9, 20.0 | 94.1, 92.8, 93.0 → 86.4, 84.9, 83.9 |
| recorded, `fast`, 4 vCPUs | 4.5, 4.8, 4.9 → 5.4, 5.3, 4.9 | 5.8, 7.3, 7.1 → 7.1, 8.1, 8.7 | 97.0, 97.0, 96.5 → 96.4, 96.5, 96.0 |
| burst, healthy, 8 vCPUs | 7.2, 6.6, 6.6 → 8.8, 8.9, 8.7 | 8.1, 9.0, 9.0 → 8.9, 8.9, 8.8 | 96.2, 94.3, 93.6 → 95.9, 94.0, 93.4 |
| burst, four `mute`, 8 vCPUs | 9.9, 9.8, 9.9 → 22.5, 22.3, 22.3 | 10.9, 10.6, 11.3 → 22.5, 22.3, 22.3 | 93.1, 91.8, 91.2 → 85.7, 84.5, 83.2 |
| burst, four `mute`, 4 vCPUs | 10.7, 10.1, 10.0 → 25.8, 25.2, 25.2 | 17.0, 14.1, 12.1 → 25.8, 25.2, 25.2 | 92.8, 91.6, 90.7 → 85.7, 84.5, 83.2 |

In about 3,240 claims each, the wrong commits of the first three rows fell from 52 to 40, from 44 to 26, and from 57 to 52.
