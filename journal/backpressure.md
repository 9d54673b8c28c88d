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

## Choice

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
  per timeout. After four timeouts it resends in any case.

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

## Limits

- A model endpoint that is itself saturated looks like a slow model, and causes no early refusal.
- From a cold start, more than 16,384 claims in flight are refused until replies show the capacity.
- Each gateway may use the whole headroom, so several overshoot it until the next report.
- A client key together with a Byzantine entry node bypasses the refusals. The bounds are then the
  ledger's 200,000 open tallies and their expiry, which with large narratives exceed 2 GiB.
