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
