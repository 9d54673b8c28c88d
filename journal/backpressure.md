# Backpressure

## Problem

At five times its capacity the service must refuse early, keep 80% of its goodput and stay within
its memory, on a large or a small machine. A burst of 2,000, slow models and a partition must pass.

The first version refused at 50,000 undecided attempts, which is minutes of work on four cores.
Offered 3,000 claims/s, 1.8 times its capacity, it decided 965/s (59% of its best) with p99 28.8 s.
It also sent 78 KB of consensus bytes per claim instead of 35: once admission took longer than the
resend timeout, clients sent every batch again.

## Options

Only the last was built.

| option | verdict |
|---|---|
| A lower fixed limit | The right value differs tenfold between machines, and grows with model latency. |
| CPU use | Blind to the disk and the network, and to other processes. |
| Stop and start on the queueing delay | A claim's cost arrives 0.5 to 8 s after its admission, so the loop would oscillate. |
| A token bucket at the measured rate | The same dead time: it keeps admitting until the delay has grown. |
| **A window from Little's law** | Chosen. It counts the work that is still inside the models. |

## First version

- The signal is the vote delay, from the model's reply to the executed vote, sampled 20 times a
  second. From 1 s, a node limits its outstanding votes to its vote rate times (model latency + 3 s),
  and to at least 3,000. A stall does not lower the rate estimate.
- Without congestion the limit is twice that and at least 16,384, to bound a cold start.
- A node reports a count, its headroom, with every receipt. A client subtracts the claims that it has
  not yet seen admitted, so a burst cannot pass between two reports. It refuses when f+1 nodes have
  no room, so Byzantine nodes alone cannot close the service.
- Fixed limits on undecided attempts and queued bytes remain. At 1.25 times these, a node itself
  refuses a client that ignores the headroom.
- A client resends a batch only once a later one has overtaken it. In a stall it sends one probe
  per timeout. After four timeouts without a probe it resends in any case.

## Measurements

`quorate bench scenarios/overload.yaml --rate R --duration D`, 13 nodes, one run each. No run had a
violation or an undecided claim.

| machine | offered/s | decided/s | p50, p99 (s) | MiB/node | consensus KB | build |
|---|---|---|---|---|---|---|
| 4 shared cores (`taskset`), 30 s | 350 | 293 | 6.9, 11.3 | 486 | | `5741ed7` |
| | 450 | 266 | 8.3, 12.5 | 477 | | `5741ed7` |
| | 1,500 | 390 | 8.1, 12.3 | 749 | 37.8 | `5741ed7` |
| | 2,000 | 334 | 10.9, 12.7 | 910 | | `5741ed7` |
| 32 cores, 25 s | 20,000 | 1,734 | 12.1, 20.9 | 1,658 | 37.2 | no cold-start bound |
| 32 cores, 35 s | 13,500 | 1,509 | 10.1, 22.3 | 1,750 | 77.8 | `5741ed7` |
| 32 cores at a load average of 90, 30 s | 12,000 | 971 | 8.3, 13.1 | 1,608 | 40.5 | with probes |

The small machine keeps its goodput. **The large one misses the target:** 1,509/s is 63% of its
2,382/s. That run spent 28% of its CPU time waiting for the disk and had 8 leader timeouts, and each
stall made the client resend all waiting batches. The probe rule followed from it. With it, a
busy machine showed few extra bytes, but goodput has not been measured again on a quiet one. Admissions
under overload also still come in waves about 6 s apart; a longer average of the vote rate is the
next thing to try.

With a floor of 2,500, which the table was measured with, `chaos.yaml` (80 claims/s, at most 2,000
in flight) had 279 needless refusals. A claim that a node had admitted, but that lacked a quorum of
receipts, counted both at that node and in the client. In a 25 s partition, subtracting those cut the refusals
from 404 to 192 and 194. A floor of 3,000, which leaves room for late votes, gave 0, 0 and 16, and none in
`chaos.yaml`. One delayed vote still made all later ones count as outstanding; with each sample
counted by itself, three seeds had no refusal.
The higher floor adds about 1.5 s of latency to an overloaded four-core machine (estimated). `long-tail.yaml` had no refusal.

## Waves, and refusals near capacity

A trace of the limiter at five times capacity showed that both factors of the window peaked together. When a queue
drained, the vote rate was twice the capacity, and the last replies were the slowest, so the mean latency of 1,024
replies read 5.5 s instead of 2.4 s. The limit swung between 6,000 and 36,000. In a stall the opposite happened: the
rate collapsed just as votes piled up, which refused loads that the machine could carry.

Each row adds to the one above. One run each, on a 32-core machine with other work; the capacity rose meanwhile
through other changes, so only the latencies compare.

| change | offered/s | decided/s | p50, p99 (s) |
|---|---|---|---|
| before | 12,000 | 2,184 | 8.6, 12.3 |
| latency averaged over 10 s; a capacity that follows the rate slowly | 12,000 | 2,457 | 6.7, 10.9; still in waves |
| a token bucket in overload, 1.25 times the capacity and 2 s deep | 12,000 | 1,965 | 5.9, 10.5; no waves, but the bucket held the rate down |
| 1.5 times and 2.5 s; a doubled window up to a delay of 2 s | 20,000 | 3,511 | 7.7, 14.0; the doubled window admitted a second wave |
| no doubled window once the limit was reached; allowance 2.5 s; the node's inbox | 20,000 | 3,889 | 4.6, 8.9 |
| a faster rise while no queue stands | 20,000 | 3,841 | 5.4, 9.5; at capacity after 14 s instead of 19 s |

Three alternating runs on a dedicated but noisy machine, at 13,000 offered, compared the first row with the third at
1.5 times and 2.5 s: 1,695, 2,269 and 1,500 a second with p99 13.8, 16.5 and 21.1 s, against 1,506, 2,079 and 2,227 with
13.8, 13.9 and 11.1 s.

The final version at 20,000 offered for 40 s decided 3,815 a second with p99 9.4 s on a quiet machine. On a second
machine, which paused decisions for 2 to 4 s in each run, it decided 1,968, 3,088 and 2,920 with p99 11.5, 13.6 and 13.7 s.

After a cold start in overload, the rate takes 15 to 20 s to reach the capacity. Widening the window while the vote
delay is under 1 s shortened that by about 8 s in one run, but a stall of 3 s later in it gave 3,748 a second and p99 14.3 s.
That showed no gain, so it was dropped.

A fixed cold-start bound cannot both pass 10,000 claims/s with short replies and stop 20,000 with long ones: overload
shows only after 2 s, by when either has sent 20,000. The size of the first replies tells them apart after 0.5 s, so the
bound is 256 MiB of expected replies. In the limiter's simulation the first version refused 9,631 claims of such a cold
start, and 5,460 at 4,000 a second with a stall of 1.5 s every 10 s. This one refuses none.

## After an outage

After an upgrade at 500 claims/s, clients resent their backlog into the cold-start bound. Nodes admitted 14,000 claims
before the vote delay limited them, and only 92.9% were decided within 30 s. A node that becomes ready after earlier
admissions now counts as congested for 10 s, so its limit starts at 3,000 and follows its vote rate. In the limiter's
simulation at a capacity of 600 votes/s, the longest vote delay fell from over 10 s to under 2.5 s, and a burst of 2,000 still
passed.

## Slow links and slow nodes

With all nodes capped at 10 Mbit/s, 1,940 of 2,790 claims around a burst of 2,000 took over 30 s, and none was refused. I expected the floor of 3,000
to be the cause, and first bounded a node with a standing queue at 8 s of its measured rate. Those figures already include that
bound. The burst had been sent before any vote was late, and waited up to 45 s for its admission, where no node counts it.
The client now limits its claims in transit after an admission of over 2 s. That refused 1,340 claims and decided the rest within 20.3 s,
but by luck: in the next run the first 384 claims took only 1 s, the rest followed, and 1,667 were late. The limit therefore also applies
when the first part of a burst queues for 0.4 s at under 1,000 claims a second. Two seeds then refused about 1,450 claims
and had a p99 of 12.9 and 12.7 s. With round trips of 80 ms and no cap, none was refused.

With f nodes down, a refusal needed five of the other nine, although every decision waits for the slowest of them. A client now holds
claims unless a quorum has room. `chaos.yaml` at 500 claims a second on 8 saturated cores then refused a quarter of the
arrivals, kept promise 5 and expired no claim. At 80 a second, the same machine refused 255 and 354 claims in two runs.
At `76df4b5`, fresh seeds of the run at 500 a second and of the capped burst also kept promise 5.

## Limits

- From a cold start, more than 13,400 claims in flight (40,000 with short replies) are refused until replies show the capacity.
- Each gateway may use the whole headroom, so several overshoot it until the next report. Only the proven headroom is divided among them.
- A client key together with a Byzantine entry node bypasses the refusals. The bounds are then the
  ledger's 200,000 open tallies and their expiry, which with large narratives exceed 2 GiB.
