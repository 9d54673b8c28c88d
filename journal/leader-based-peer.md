# The DAG against a leader-based protocol

## Question and answer

A team that needs ordered votes would more likely embed a leader-based library than write a DAG.
`bench/` runs the same node over SmartBFT 1.0.2 (`bench/README.md`). The aim for the DAG was twice
the goodput or half the p99. **The certified DAG halves the p99 only under each design's worst known
adversary.** When all replicas are healthy, SmartBFT is about 110 ms faster.

## The certified DAG

Commit `76df4b5`, 32 AMD EPYC vCPUs with nothing else, 13 processes and the load. The systems alternate in three rounds
with `--seed-offset` 31199, 31182 and 20498. Both run the same voter, with hedging and second ballots, and every model call
takes 500 ms. No run had a violation or a refusal for overload, and none was repeated. Times are milliseconds.

| Case | System | p50 | p99 | Overhead p99 | CPU per claim | Consensus KB per claim |
|---|---|---|---|---|---|---|
| Healthy, `overhead.yaml --duration 15s` | DAG | 637, 633, 641 | 1230, 696, 695 | 197, 195, 192 | 399, 395, 365 | 276, 275, 269 |
| | SmartBFT | 552, 548, 547 | 1081, 583, 591 | 85, 80, 87 | 538, 524, 507 | 189, 187, 189 |
| `four-disrupt.yaml`, the DAG's worst | DAG | 789, 773, 784 | 936, 900, 895 | 423, 400, 395 | 203, 205, 228 | 848, 862, 945 |
| | SmartBFT, on which it has no effect | 599, 596, 597 | 643, 638, 641 | 139, 138, 141 | 242, 246, 268 | 113, 117, 122 |
| `four-stall.yaml`, SmartBFT's worst | DAG | 709, 746, 706 | 802, 819, 1367 | 302, 318, 293 | 178, 161, 167 | 113, 103, 110 |
| | SmartBFT | 1877, 1881, 1870 | 2111, 2110, 3090 | 1611, 1608, 1607 | 97, 91, 95 | 121, 118, 120 |
| | SmartBFT, `decisions_per_leader: 1` | 1343, 1400, 1351 | 1863, 1855, 1931 | 1363, 1352, 1387 | 105, 96, 101 | 99, 96, 98 |

Worst case against worst case, the DAG's median p99 is 0.48 times that of SmartBFT with rotation, and its overhead is 0.29 times.
With models that take seconds, that is a difference of about 1 s and not a factor of two. A run has only 150 to 400 claims, so a
few second ballots, which the overhead leaves out, can set its p99. That is the probable cause of the four outliers.
SmartBFT's worst case is the worse of two attacks that I tried: in one run on 8 vCPUs, four omitting leaders added
394 ms and four delaying ones 1,682. No search was made for it.

These cases have the default models. Each ran on a machine of only 8 vCPUs, with the same commit and `--seed-offset 7741`.
No run had a violation. The goodputs do not differ, so that aim is missed. The killed leader was not repeated.

| Case | System | Decided/s | p99 | CPU per claim |
|---|---|---|---|---|
| `models/healthy.yaml --duration 45s` | DAG | | 4777, 4808, 4533 | 463, 453, 448 |
| | SmartBFT | | 4562, 4728, 4335 | 571, 589, 584 |
| `capacity.yaml --rate 1500 --duration 35s` | DAG | 488, 589, 594 | 10358, 9566, 9391 | 16.3, 13.3, 13.0 |
| | SmartBFT, `leader_timeout: 15s, block_interval: 50ms, batch_interval: 20ms` | 491, 594, 568 | 9963, 9404, 9639 | 15.0, 13.2, 13.7 |

## The uncertified DAG

The rest of this entry describes the ordering of format 1, which reached neither aim.

Each ratio is the DAG's median over SmartBFT's in the [final runs](#final-runs). The aim is 2 for
goodput or 0.5 for the p99.

| Case | SmartBFT's setting | Goodput | p99 | Overhead p99 | Aim |
|---|---|---|---|---|---|
| Healthy, 11 claims a second | default | | 1.03 | 1.22 | missed |
| 5,000 offered a second | timeout of 15 s | 1.22 | 0.82 | | missed |
| | timeout of 4 s | 1.27 | 0.82 | | missed |
| Leader killed at peak | default | | 1.03 | 1.05 | missed |
| Leader delays | rotation, its best | | 0.93 | 0.64 | missed |
| | default | | 0.53 | 0.26 | missed, except for the overhead alone |
| Leader omits votes | default | | 1.19 | 1.14 | missed |

- SmartBFT has the lower p99 when healthy, by 16 to 35 ms, and with a killed leader, by 1% to 3%.
  Under a stalling leader the DAG's p99 ranges from below to above that of SmartBFT with rotation.
- The DAG's median goodput is higher, but the ranges overlap and the best single run is SmartBFT's.
  Three runs on a disk of varying speed do not establish a difference.
- The DAG uses 21% less CPU when healthy and 42% less at peak with a killed leader. After the kill its
  median pause is 0.4 s, not 1.1 s.
- Ordering is a small part of both the wait and the CPU. The models set the p99, and the rationale
  path and the ledger, which both systems share, set the capacity.

Neither is better overall on these figures, and the DAG stays. SmartBFT's healthy latency gain is
under 1% of a wait of 7.5 s. It needed three different settings for its best results, while the DAG
ran with one. Under overload with a timeout of 4 s it changed views without any fault in two of three
runs.
The SmartBFT node also omits work that a product needs: it does not fsync a request before
sending it, and has no restart, state transfer or epoch change.

## Final runs

Commit `971c739d5810`, 32 cores of an AMD EPYC (virtual), otherwise idle, 13 processes and the load
on it. The systems alternate in three rounds, with `leaderbench --repeats 1` and `--seed-offset` 3947,
15270 and 19764; each cell lists the three runs in that order. No run had a violation, and none was
repeated. Times are milliseconds, and overhead is the latency above the models' wait.

| Case | System | p50 | p99 | Overhead p99 | Longest pause | CPU per claim | Consensus KB per claim | Largest node, MiB |
|---|---|---|---|---|---|---|---|---|
| `overhead.yaml --duration 20s` | DAG | 577, 581, 577 | 593, 611, 592 | 93, 111, 92 | | 308, 315, 271 | 130, 119, 113 | 162, 165, 164 |
| | SmartBFT | 541, 546, 541 | 569, 576, 576 | 69, 76, 76 | | 423, 370, 390 | 199, 199, 196 | 169, 161, 180 |
| `leader-killed.yaml` | DAG | 3401, 3419, 3424 | 7836, 7334, 7502 | 1686, 1805, 1734 | 418, 607, 383 | 32, 30, 30 | 36, 37, 36 | 255, 261, 247 |
| | SmartBFT | 3372, 3342, 3353 | 7789, 7271, 7249 | 1800, 1643, 1651 | 1064, 1063, 1042 | 52, 51, 51 | 54, 55, 54 | 425, 446, 423 |
| `leader-stalls.yaml` | DAG; delays and omits | 603, 602, 603 | 919, 1439, 813 | 259, 801, 313 | 105, 248, 147 | 124, 122, 114 | 75, 83, 74 | 159, 158, 161 |
| | SmartBFT, `decisions_per_leader: 1`; delays | 668, 683, 667 | 993, 978, 990 | 493, 478, 490 | 462, 461, 461 | 164, 163, 159 | 131, 134, 132 | at most 203 |
| | SmartBFT; delays | 1474, 1457, 1491 | 1731, 1717, 1718 | 1231, 1217, 1218 | 848, 441, 833 | 84, 82, 79 | 130, 130, 128 | at most 203 |
| | SmartBFT, `stall_mode: omit` | 572, 570, 569 | 1036, 775, 610 | 536, 275, 110 | 193, 260, 112 | 252, 258, 243 | 132, 135, 132 | at most 203 |

No claim was refused as overloaded in these runs. A stall run has about 400 claims, so its p99 rests
on its four or five slowest. The `stall` adversary holds blocks for 0.9 s, which is longer than the
DAG's grace period; a block that is only slightly late costs the DAG more and was not run here.

`capacity.yaml --rate 5000 --duration 20s`; SmartBFT with `block_interval: 50ms, batch_interval: 20ms`:

| System | Decided/s | p50 | p99 | Refused | CPU per claim | Consensus KB per claim | Largest node, MiB | Leader timeouts | Highest I/O wait in 5 s |
|---|---|---|---|---|---|---|---|---|---|
| DAG | 2952, 2771, 2798 | 4568, 7181, 6806 | 8614, 12868, 14140 | 31933, 28771, 28539 | 9.2, 7.7, 7.7 | 35, 40, 41 | 1535, 1538, 1538 | 0, 0, 0 | 4%, 39%, 42% |
| SmartBFT, `leader_timeout: 4s` | 2895, 2206, 2052 | 7226, 10070, 7579 | 12540, 15695, 18170 | 33770, 41902, 40979 | 9.6, 9.9, 9.5 | 60, 76, 81 | 1524, 1535, 1535 | 0, 26, 39 | 7%, 8%, 36% |
| SmartBFT, `leader_timeout: 15s` | 2278, 2299, 3587 | 7964, 7145, 6369 | 16287, 15751, 11441 | 43132, 39682, 24899 | 9.6, 8.5, 8.1 | 58, 51, 40 | 1532, 1534, 1523 | 0, 0, 0 | 33%, 38%, 12% |

The disk accounts for much of the spread. In five of the nine runs it fell from over 1,000 MB/s to
about 500 MB/s, with an I/O wait above 30%. The other four decided 2952 (DAG), 2895, 2206 and 3587
claims a second. At its peak SmartBFT wrote 1,280 to 1,440 MB/s and the DAG 940 to 1,230. So that no
system inherited a slow disk from the other, a case with a light load preceded each of these runs.
The DAG's runs therefore used `quorate bench` with the same seed, 19 plus the offset.

The timeout of 15 s was the only new setting tried. It removed the view changes under overload, but a
dead leader would then stop decisions for 15 s.

## Earlier runs

Commit `9f1b83c088e1`, 32 cores of an AMD EPYC (virtual), otherwise idle, 13 processes and the load
on it. The systems alternate, with `--seed-offset` 1000, 2000 and 3000; each cell lists the three
runs in that order. No run had a violation. Times are milliseconds.

| Case | System | p50 | p99 | Longest pause | CPU per claim |
|---|---|---|---|---|---|
| `overhead.yaml --duration 12s` (models: 500) | DAG | 606, 602, 604 | 626, 626, 626 | | 397, 377, 418 |
| | SmartBFT | 539, 532, 534 | 573, 557, 576 | | 487, 475, 492 |
| `bench/scenarios/peak.yaml` | DAG | 3232, 3217, 3213 | 7394, 7926, 7573 | 922, 349, 510 | 44, 35, 42 |
| | SmartBFT | 3177, 3125, 3124 | 7284, 7784, 7462 | 967, 316, 508 | 64, 58, 63 |
| `leader-killed.yaml` | DAG | 3327, 3339, 3359 | 7453, 7174, 7949 | 1169, 367, 328 | 41, 38, 37 |
| | SmartBFT | 3273, 3281, 3295 | 7413, 7099, 7827 | 1212, 1040, 1032 | 57, 54, 54 |
| `leader-stalls.yaml` (models: 500) | DAG; delays and omits | 621, 621, 620 | 1565, 1512, 1523 | 909, 926, 920 | 178, 156, 142 |
| | SmartBFT; delays | 1447, 1447, 1437 | 1671, 1681, 1674 | 889, 514, 426 | 114, 109, 96 |
| | SmartBFT, `decisions_per_leader: 1`; delays | 697, 664, 669 | 990, 982, 981 | 456, 465, 458 | 195, 191, 172 |
| | SmartBFT; omits | 555, 557, 560 | 817, 596, 795 | 103, 132, 125 | 289, 275, 252 |

The pause includes gaps between arrivals, which reach about 1 s in the healthy runs too. A delaying
fixed leader was never replaced and slowed every claim. An omitting one was replaced after one view
change, and at least 99.1% of claims were still semantic commits. The DAG's p99 under a stall equals
its one delay of 900 ms, and its p50 is almost unchanged; whether that delay recurs in a run longer
than 8 s was not measured.

`capacity.yaml --duration 18s`; SmartBFT with `leader_timeout: 4s, block_interval: 50ms, batch_interval: 20ms`:

| Offered | System | Decided/s | p99 | Refused | CPU per claim | Consensus KB per claim | Leader timeouts |
|---|---|---|---|---|---|---|---|
| 3,000/s | DAG | 2228, 2282, 2211 | 9882, 11615, 10097 | 5715, 4760, 5629 | 10.8, 11.1, 10.5 | 34, 34, 34 | 0, 0, 0 |
| | SmartBFT | 1995, 1968, 2007 | 10987, 12221, 10572 | 9288, 10481, 9368 | 11.4, 11.8, 11.2 | 52, 50, 49 | 13, 13, 0 |
| 4,000/s | DAG | 1799, 2324, 2290 | 9152, 12893, 11915 | 32328, 20589, 20618 | 15.1, 10.2, 9.8 | 35, 34, 34 | 0, 0, 9 |
| | SmartBFT | 2008, 2129, 1961 | 14515, 13668, 14040 | 25546, 24267, 24623 | 11.7, 12.2, 11.0 | 51, 58, 60 | 13, 13, 26 |

One view change counts 13. Both systems refused load at both rates, so these are goodputs under
backpressure, not the highest rates without refusal. The runs are short: the measured window starts
at 3.6 s, before the pipeline is full, which lowers both systems' figures. The cause of SmartBFT's
view changes here was not examined; a longer timeout or larger proposals might remove them.

## Tuning

These are single runs of 6 to 12 s on a machine with a load average of 60 to 200. They show only
large effects.

| Setting | Overhead p99 at 11/s | CPU per claim | Consensus KB per claim |
|---|---|---|---|
| `block_interval: 20ms, batch_interval: 5ms` (default) | 106 | 562 | 183 |
| `2ms`, `1ms` | 123 | 583 | 187 |
| `10ms`, `2ms` | 134 | 572 | 184 |
| `20ms`, `20ms` | 134 | 481 | 155 |
| default, `decisions_per_leader: 3` | 161 | 536 | 226 |

| Setting, with `leader_timeout: 4s` | p99 at 2,000/s | CPU per claim | Consensus KB per claim |
|---|---|---|---|
| default intervals | 7403 | 14.6 | 47 |
| `50ms`, `50ms` | 7687 | 12.7 | 44 |
| `100ms`, `100ms`, `batch_count: 13` | 7759, with refusals | 13.0 | 42 |
| `50ms`, `50ms`, `decisions_per_leader: 3` | 7433 | 13.9 | 77 |

- **Timeout.** At 1,500/s and 1 s, two followers complained alone, which stops their view, and the
  p99 was 19.7 s. With 4 s and `block_interval: 50ms` nobody complained, and it was 7.7 s. With
  500 ms the pause after a kill was 0.8 s instead of 1.05 s. The default equals the DAG's least
  leader timeout, 1 s.
- **Rotation** under a delaying leader: p99 1822 when off, 1510 at 3 decisions, 1245 at 1. With a
  killed leader the pause was 1.05 s when off and 1.12 s at 3.

## Integration choices

None of these was measured by itself.

- A request goes to a fixed leader first, and to all pools only after a quarter of the timeout.
- Ordering runs outside the node's lock, so it overlaps execution. Each block is verified once.
- SmartBFT discards messages that are early. A gate holds them until it has reached their view and
  sequence number. Before the gate covered views, a follower lost a new view's first messages.
- Blocks with submissions are announced at low rates, so that both systems call the models early.

## What failed

With proposals of up to 8 MiB, several runs under a burst or at 1,500/s stopped deciding after a view
change began. A NewView message holds two proposals from each of nine nodes, which can exceed the
transport's limit of 16 MiB, and the in-flight proposal had only 40 ms for all nodes to join.
Proposals are now at most 2 MiB, large messages are compressed, and the view change ticks at an
eighth of the timeout. The three changes were made together, and no later run stopped.

The test with a partitioned follower stopped deciding in 21 of 210 runs with 24 clusters on 8 cores.
The tickers were created before the wait for peers, so their first tick was stale and a slow start
counted as the leader's silence. A follower then complained alone and stopped its view. With the
tickers created at the engine's start, 2 of 222 runs stopped.

The remaining stops follow a view change and are in SmartBFT 1.0.2, the newest version that was available.
In one, the logs match a deadlock that the source allows: a view that is aborted after it has queued a decision
no longer waits for the delivery, and the controller then blocks for good in `decide`. In the other, the
three live nodes stayed in different views. The omitting leader's test stopped in 1 of 371 such runs, and
once a node never became ready.
