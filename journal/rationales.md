# Rationale dispersal

## Problem

Each claim produces 13 replies of 20 KB that cannot be regenerated and must survive any 4 lost
disks. The two loads pull in opposite directions. At 11 claims/s nearly every reply is its own
segment, and the fixed cost of 12 messages, 12 acknowledgements and up to 13 fsyncs dominates.
At 4,000 claims/s the cost is per byte. The goals were 0.5 core and 22 KB of disk per reply at
11/s, and 0.25 ms of CPU per reply at capacity.

All figures are from a 32-core EPYC virtual machine that other jobs were using (load average 7 to
13 for the first two tables, about 300 for the last), so CPU times vary by 30% or more. The replies
are those of the simulated model.

## Compression

One thread, 1,000 replies, one run. Each cell is µs per reply and the ratio.

| encoder | 1 reply per segment | 100 replies per segment |
|---|---|---|
| Huffman only | 28, 1.66 | 38, 1.67 |
| S2 | 59, 1.66 | 82, 2.12 |
| S2 better | 95, 1.94 | 122, 2.37 |
| deflate level 1 | 111, 2.30 | 122, 2.65 |
| **zstd fastest** | 95, 2.32 | **124, 2.91** |
| **zstd fastest, with 5 earlier replies as the dictionary** | **103, 2.93** | 119, 2.92 |
| zstd default | 238, 2.49 | 141, 3.23 |
| zstd better | 480, 2.48 | 295, 3.39 |
| zstd best | 1,670, 2.58 | 1,393, 3.67 |

The code multiplies compressed bytes by 2.6. Huffman alone saves 86 µs but stores 31 KB per reply
instead of 18. At 4,000 claims/s that is 1.6 GB/s, all that the disk can write, and hashing, TLS
and the kernel take back much of the CPU. It was not built.

My first guess for low load was a higher zstd level, since CPU seemed free there. It gained 6% of
the disk, and took 2 ms per reply instead of 0.5 because its tables were never in the cache. A
dictionary gains 15% for no measurable CPU. It is a sample of the author's own replies and is
stored like a reply, so it follows prompt changes and needs no shipped file. The price is that a
small segment depends on one older segment.

## Fixed costs at 11 claims/s

`go test ./internal/rationale -run '^$' -bench 'Disperse/rate=11/' -benchtime 220x` runs 13
services in one process. One run of 66 to 220 claims for each line.

| version | CPU per reply | disk per reply | Disperse p50, p99 |
|---|---|---|---|
| first: zstd better, signed root | 11.4 ms | 25.3 KB | 8, 22 ms |
| zstd fastest | 12.1 ms | 26.9 KB | 8, 19 ms |
| and no signature | 9.9 ms | 26.1 KB | 7, 19 ms |
| the same, fsyncs 25 ms apart instead of 10 | 9.5 ms | 26.0 KB | 19, 50 ms |
| the same, fsyncs not paced | 11.6 ms | 26.0 KB | 4, 9 ms |
| the same, 10 ms, `GOMAXPROCS=2` | 6.0 ms | 26.0 KB | 10, 27 ms |
| **no signature, 10 ms, dictionary** | **10.3 ms** | **22.2 KB** | **8, 21 ms** |

The disk goal is met. The CPU goal is missed: 10 ms per reply is 1.5 cores. In the first profile
system calls were 26% and the Go scheduler with its futex calls about 24%, which is why fewer
threads help most. Two options remain, and both cost latency, so neither was built: holding a reply
for about 100 ms to share a segment, and sending at once to only 9 holders.

### No signature

The first version (commit `c364caf`) had the author sign each root. Verifying it was 8% of the
CPU, and storing it 860 bytes per reply, but no decision depended on it. TLS tells a holder who
sent a shard. A reader needs f+1 shards under one root anyway, and one of those holders is honest.
That rule also works for a node with an empty disk after the author's key was replaced, where a
signature would need the history of keys. The signed vote binds the reply's digest.

## Capacity

Segments closed after 25 ms or 2 MiB. `-bench 'Disperse/rate=4000' -benchtime 16000x` has one
author, so no fsync is shared. Three alternating runs with `GOMAXPROCS=4`:

| version | CPU per reply, µs | disk per reply |
|---|---|---|
| 2 MiB window | 447, 399, 368 | 19.0 KB |
| 256 KiB window | 432, 411, 354 | 19.3 KB |
| the same, with power-of-two gRPC buffers | 411, 376, 383 | 19.3 KB |

Neither change is distinguishable from the noise. The window was later set to 128 KiB in commit
`4943e30`. The buffers stay, because gRPC's pool demonstrably clears 1 MiB for each message over 32 KiB. The goal is missed on
the loaded machine. Compression, coding and hashing alone take 156 µs (`-bench EncodeTexts`), and
zstd is about half of the profile, so I took 250 µs for the floor of this design.
[The vocabulary coder](rationale-cost.md) has since replaced zstd and its dictionary for most text.

## Files and repair

- A process never appends to an earlier file, so there is no log repair that a crash could interrupt.
- The index has no write-ahead log. A restart replays at most one file of 256 MiB.
- Segment numbers are clock readings. A counter would repeat after a lost disk, and random numbers
  would scatter the index. A holder refuses a second root, and the author then takes a new number.
- Each node follows every peer's list of arrivals with a cursor. Comparing hashes of key ranges was
  the alternative, but finds an old gap only by a pass over all history, or needs a tree of hashes.
- An author's disk quota is a function of the ledger's admission count, and its usage is a row of
  the index. A token bucket was the alternative, but it refills at every restart, and a node with
  an empty disk needs credit for all history.
- Looking up each listed segment with a `Get` took half of a restarted node's CPU. One iterator
  over the sorted page takes 0.9 to 3.9 µs per segment instead of 8 to 67.
