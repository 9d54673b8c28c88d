# Latency, bytes and CPU at 11 claims/s

## Problem

At `baseline` the service added 187 ms at p99, which meets the 250 ms goal. It sent 424 KB of
consensus traffic per claim against a goal of 200, and used 4.5 cores against a goal of 1.5.

All figures: `overhead.yaml`, 13 nodes on an otherwise idle 32-core virtual machine.

## Roofline

Overhead is a number of rounds. A submission waits half a round for a block and needs three more to
commit; a vote needs the same; dispersal and the checkpoint signatures add about 20 ms. That is
7 rounds, or 4 if the model call overlaps the first commit.

CPU at this rate is the cost of messages, not of claims. Fifty rounds a second are 7,800 block
deliveries, each with a signature check, a write, a read and several goroutine wakeups. The 143
rationales a second are another 3,400 messages and up to 1,900 fsyncs.

## Changes

The two were measured together, three alternating runs of 25 s each. They act on different figures:
a prefetch sends no byte, and elision changes no timing.

| Change | Figure | Before | After |
|---|---|---|---|
| Ask the model when a submission is first seen | overhead p50 | 167, 166, 167 ms | 105, 105, 104 ms |
| | overhead p99 | 188, 186, 187 ms | 126, 127, 127 ms |
| Elide the references to the previous round | consensus bytes per claim | 424, 427, 423 KB | 104, 104, 105 KB |
| Both | cores | 4.66, 4.36, 4.46 | 4.76, 4.75, 4.69 |

Truncating the parent digests was rejected: 16 bytes leave 64 bits of collision resistance.

## What did not close the CPU gap

One run of 10 s each, after the two changes:

| Variant | Overhead p99 | Cores |
|---|---|---|
| 20 ms rounds (kept) | 127 ms | 4.40 |
| 10 ms rounds | 77 ms | 5.38 |
| 30 ms rounds | 170 ms | 3.72 |
| 40 ms rounds | 217 ms | 3.35 |
| 200 ms rounds | 1,115 ms | 1.72 |
| `GOMAXPROCS` 4, 2, 1 per node | 129, 129, 130 ms | 3.82, 3.46, 3.06 |
| `GOGC=400` | 126 ms | 4.25 |
| curve25519-voi with cached keys | 128 ms | 4.08 |
| 40 ms, `GOMAXPROCS=1`, `GOGC=400` and curve25519-voi | 227 ms | 1.96 |

My guess was that rounds were nearly all of the cost. They are not: at 5 rounds a second the
cluster still uses 1.7 cores, for rationale dispersal, checkpoints and reads. A node's profile with
`GOMAXPROCS=2` is 21% system calls, about 25% signature checks and 12% scheduler, and flat after
that. Reaching 1.5 cores would need both slower rounds and rationales held back for batching, and
either is paid for in the tail latency that matters more.

Kept: 20 ms rounds, and a share of the cores for each node when several run on one machine. Not
kept: curve25519-voi, because 7% is too little for putting a library without a release since 2023
under every signature check. 10 ms rounds would meet the 100 ms stretch goal for one more core;
nobody notices 50 ms in a wait of 7 s.

## Second pass

A system-wide profile put a round at about 50 ms of CPU for the cluster, or 330 µs for each delivered
block. The signature check was a quarter of that, and most of the rest was waking threads. The p99
is the sum of the round intervals that a vote can wait, however they are arranged, so the gains had
to come from fewer rounds per commit and from cheaper rounds.

Lists are alternating runs of 15 or 20 s on the idle machine. A single value is one run of 8 to 15 s
on a machine with other work.

| Change | Figure | Before | After |
|---|---|---|---|
| A slot for every author (`consensus.md`) and announced submissions | overhead p50, p99 | 105, 126 ms | 67, 83 ms |
| One processor while the load is light | cores | 3.75, 3.60, 3.65 | 2.60, 2.87, 2.89 |
| | overhead p99 | 87, 90, 87 ms | 95, 99, 97 ms |
| | idle cores | 0.35 | 0.28 |
| Heartbeats and notifications at multiples of their period | idle cores | 0.28 | 0.22 |

The first row's changes each remove one interval: the virtual-time network shows 82 against 62 ms for
the slots, and a submission no longer waits up to 20 ms for the block that showed it to the models.
Those three rows ran with the verification tables below. Without them, at commit `fc9171c`, the p99
was 103, 89 and 93 ms with 3.14, 2.80 and 2.94 cores, and the idle cluster used 0.17 core.

| Not kept | Result |
|---|---|
| Ed25519 verification with tables of each key's multiples (commit `2d75e90`) | 30 against 81 µs alone. The cluster used 2.60, 2.87 and 2.89 cores against 3.02, 3.19 and 3.35, with 7% fewer claims. A tenth is too little for verification code of our own. |
| Rounds back to back, from a token bucket of 16 that refills every 20 ms | p50 67, p99 93 ms, against 69 and 88. Submissions and votes keep the bucket empty. |
| The same, with submissions waiting up to 100 ms for a vote's rounds | p50 34, p99 92 ms; 28 and 83 with a bucket of 50. It gains only because this scenario's 13 votes finish together, and it shortens the ledger's limits, which count rounds. |
| Yielding before each `Advance`, so that it takes in more blocks | 3.03 against 3.08 cores. |
| 15 ms rounds | p99 100, 78 and 78 ms; 3.53, 3.01 and 3.33 cores. |
| 10 ms rounds, with the tables | p99 61, 74 and 77 ms; 3.33, 3.21 and 3.89 cores. |

Batch verification and skipping the check of a block from its author's own connection were not
built. The first needs the cofactored rule, which third-party verifiers do not apply. The second
lets an author make one node reference a block that the others reject.

The remaining 2.7 cores of one profile are: signature checks 0.55, gRPC with TLS and TCP 0.7, the
runtime's monitor thread and scheduler 0.35, storing and syncing blocks 0.25, the rest of the event
loop 0.25, and rationale storage, models and clients 0.6. About two thirds of that grows with the
number of rounds, so 1.5 cores would need rounds of about 60 ms and a p99 above 200 ms.

## On the certified DAG

The cluster used 3.7 cores against a target of 2. A node's profile is flat: block signatures 12%, acknowledgement signatures 7%,
checkpoint signatures 3%, gRPC's writer and reader 22%, the event loop 16% and the scheduler 10%. These are three runs each of
`overhead.yaml --duration 12s`, in rotation on an idle machine with 32 vCPUs.

| Variant | Cores | Overhead p50, ms | Overhead p99, ms |
|---|---|---|---|
| A round every 40 ms | 3.94, 3.75, 3.67 | 160, 161, 159 | 195, 192, 190 |
| **Two rounds back to back every 80 ms (kept)** | 3.76, 3.58, 3.61 | 142, 138, 137 | 196, 194, 192 |
| No wakeup of the event loop for a message that enables nothing | 3.75, 3.57, 3.64 | 159, 158, 158 | 193, 190, 190 |
| Both, with a pair every 120 ms | 3.09, 2.92, 2.92 | 200, 197, 196 | 273, 271, 273 |
| `GOMAXPROCS=1` | 2.91, 2.67, 2.84 | 163, 157, 161 | 259, 236, 251 |

**The target is missed.** A third fewer rounds saves about 0.6 cores, so rounds cost about 1.9 cores and everything else 1.7.
Two cores would need about 4 rounds a second, and each claim needs four. Rounds that wait for an admission or a
decisive vote gain nothing at this load, because 22 such events a second already ask for more than 25 rounds.

Skipping wakeups would repeat the conditions of the pacemaker in a second place, for under 5%. If all 13
acknowledgements arrive, nine are valid without a check. That would save 7% and wait for the slowest fsync, and was not built.
