# Throughput

`throughput-certified-dag.md` has the later measurements, and the decision on cache warming and `table_files.go`.

## Problem

The targets for 13 nodes and the load on 32 cores were 4,000 claims/s at 7 ms of node CPU per
claim, and 10,000 claims/s with 200-byte rationales. **Both rates and the CPU figure are missed.**
The memory (2 GiB) and consensus byte (40 KB) targets are met. The [second pass](#second-pass) has
the last profile of that ordering, and `docs/performance.md` the latest runs.

## Result of the first pass

`quorate bench scenarios/capacity.yaml --rate R --duration 18s`, and `capacity-short.yaml` for 16 s,
with fresh seeds, on a virtual machine with 32 AMD EPYC vCPUs and nothing else on it. The two builds
alternated, and each raised its rate after a pass and lowered it after a failure. A run passes with
p99 at most 12 s, p50 at most 4.5 s and at most 0.1% refused. Runs this short pass slightly above
the rate that could be held for hours, and a build's last run was not always a failure, so its limit
may be one step higher. No run had a violation or an undecided claim.

| build | rationale | offered/s | passed | decided/s | p50, p99 (s) | CPU ms/claim | MiB/node | consensus KB |
|---|---|---|---|---|---|---|---|---|
| `baseline` | 20 KB | 1,500 | yes | 1,382 | 4.0, 8.3 | 21.2 | 496 | 36.4 |
| | | 1,750 | yes | 1,595 | 3.6, 7.7 | 18.1 | 518 | 36.0 |
| | | 2,000 | yes | 1,640 | 4.3, 8.3 | 16.8 | 577 | 35.4 |
| `5741ed7` | 20 KB | 2,500 | no, 8% refused | 2,099 | 3.9, 8.2 | 13.4 | 1,139 | 34.5 |
| | | 2,250 | yes | 2,145 | 3.3, 8.2 | 12.1 | 931 | 34.3 |
| | | 2,500 | yes | 2,382 | 3.4, 7.6 | 12.0 | 1,008 | 34.3 |
| `baseline` | 200 B | 3,000 | yes | 2,533 | 3.6, 7.8 | 10.1 | 563 | 35.3 |
| | | 3,500 | yes | 2,905 | 4.0, 8.2 | 9.3 | 630 | 34.4 |
| | | 4,000 | no | 2,764 | 5.6, 9.8 | 9.1 | 714 | 35.9 |
| `5741ed7` | 200 B | 5,000 | yes | 4,582 | 3.5, 8.0 | 5.5 | 1,364 | 33.9 |
| | | 5,500 | yes | 5,014 | 3.6, 7.9 | 5.1 | 1,499 | 33.9 |
| | | 6,000 | yes | 4,722 | 4.3, 8.4 | 5.0 | 1,506 | 33.6 |

The best decided rates rose 1.45 and 1.7 times. Offered 3,000/s, `baseline` collapsed to 965/s with
p99 28.8 s, in a run that the host disturbed.

## The corrected roofline

The first estimate, 0.5 ms per claim and node, added up costs measured on one core of an idle
machine. With all 32 vCPUs busy, SHA-256 takes 1.3 and zstd 1.7 times as long; the vCPUs are
probably hyperthreads. These costs are approximate profile shares times the measured CPU per claim, at 3,000/s
and 5,000/s offered, in µs per claim and node:

| work | 20 KB | 200 B |
|---|---|---|
| zstd (149 µs in the estimate) | 250 | 6 |
| Reed-Solomon, SHA-256 of replies and shards, copies | 65 | 6 |
| simulated model, canonicalizer, own check, timers | 100 | 52 |
| ledger and event loop, on one thread | 140 | 147 |
| gRPC, TLS, TCP, block hashes and signatures | 125 | 55 |
| shard files | 20 | 8 |
| Pebble flushes, compactions and log | 45 | 64 |
| quorum reads, one per claim | 18 | 22 |
| collector, scheduler, other | 57 | 70 |
| **total** | **820** | **430** |

- **CPU.** The load takes 0.5 to 0.8 ms per claim, so these totals allow 2,800/s and 5,200/s. The
  measured rates are 85% and 96% of that. What the design cannot avoid (zstd, hashing, generating
  and parsing the reply, TLS, the kernel's copies) is about 500 µs with 20 KB. That alone allows
  4,400/s with a free ledger, store and runtime, so 4,000/s needs more or faster cores.
- **Disk.** A claim writes about 420 KB, or 185 KB with short rationales. The best rate seen under
  load was 1.16 GB/s, which allows 2,800/s and 6,300/s. Both targets need 1.7 GB/s or more.
- **One thread.** The event loop's 147 µs allow 6,800/s on any number of such cores.

The profile with short rationales is flat: no function outside the kernel exceeds 7%.

## What each change gained

Consecutive commits, `capacity-short.yaml --rate 3000 --duration 15s`, one run each on a machine with
a load average of 70 to 135. Differences under about 1 ms are noise.

| change | CPU ms/claim | other evidence |
|---|---|---|
| before | 9.6 | |
| votes in one cache line, payout-only checks | 9.6 | `BenchmarkExecute`: 295 to 187 allocations per claim |
| tables split at key prefixes | 7.5 | the same benchmark: compactions wrote 366 MB, not 1.4 GB, in 2.6 s of CPU, not 9.1 s |
| snapshots spaced by open tallies | 8.4 | no effect below 25,000 open tallies; not measured above |
| `GOGC=400` within 1,500 MiB | 5.9 | collection fell from 17% to under 5% of the profile; memory doubled |
| `GOMAXPROCS` of 4 per node | 6.0 | p50 fell from 7.1 s to 4.7 s |
| blob files and MinLZ (from 5.8) | 5.5 | compaction fell from 11.6% to 2.8% of the profile, and disk writes from 260 to 175 KB per decision |
| reused buffers, no read for a pending original | 6.2 | |
| huge pages | 5.6 | at 5,000/s on the dedicated machine: 8.0 to 5.6 ms, in runs disturbed by the host |

Only the table split, the collector settings and the blob files are clear gains. `GOMAXPROCS` became
three times the share of cores (7), so that four segment sealers cannot hold every thread; that
step was not measured alone.

## What failed or was not built

| option | result |
|---|---|
| S2, Huffman only, or both, instead of zstd | 70, 34 and 100 µs against 91 to 130, but 38%, 67% and 23% more bytes to hash, send and write on a disk that is already near its limit. |
| zstd window of 128 KiB instead of 2 MiB | Kept: 1.4% more bytes, and faster in three of five paired runs, within noise. |
| No compression in Pebble | The same CPU (5.5 against 5.6 ms), and 36% more bytes stored. |
| Smaller votes | Expected to be the largest gain; it did not show in a whole node. |

Blob files have a cost: Pebble 2.1.7 panics on one whose footer is damaged. The damaged-file test
found it, and the store now stops the node with the usual remedy.

## Second pass

The first pass concluded that 4,000 claims/s needed more cores, because it took zstd's 250 µs as
fixed. It was not. These changes took a claim from 12.8 to about 7.4 ms, and from 420 to 290 KB written:

| change | journal |
|---|---|
| a vocabulary instead of zstd's match search; direct I/O; a cheaper voter | `rationale-cost.md` |
| overlapped cache misses; a row cache; large blocks stored once | `ledger-storage.md` |
| longer rounds under load; an inbox instead of the lock | `consensus.md`, `large-history.md` |
| huge pages for the whole heap | `full-restart.md` |

| not kept | result |
|---|---|
| Profile-guided optimization | 5.7, 5.8 and 6.1 ms per claim against 5.7, 5.7 and 7.2, alternating at 5,000/s with short rationales. The cost is memory latency, not instructions. |
| Pinning each node to 4 cores | 5.44 and 5.85 ms against 5.63 and 6.14, on a busy machine. Too little for a benchmark-only setting. |
| Buffered shard writes, to see whether direct I/O limits the rate | 2,618, 2,463 and 3,257/s against 2,409, 2,717 and 3,341. The disk's own slowdown decided every run. |
| Sending each node a ninth of a segment while all 13 answer | Not built. It would save 45% of the shard bytes, but leave no margin beyond four lost disks. |

Shares of the nodes' samples in one system-wide profile each, at 3,800 and 6,500 claims/s offered. The
times apply them to 7.4 and 3.8 ms, the usual cost without the profiler, in µs per claim and node:

| work | 20 KB | 200 B |
|---|---|---|
| gRPC, TLS, TCP, block hashes and signatures | 113 | 37 |
| ledger and event loop, on one thread | 111 | 106 |
| compression | 97 | 4 |
| canonicalizer, own check, hashing the reply | 68 | 30 |
| simulated model | 47 | 15 |
| Pebble flushes, compactions and log | 45 | 43 |
| shard files; quorum reads | 14; 11 | 6; 9 |
| collector, scheduler, Reed-Solomon, other | 63 | 42 |
| **total** | **569** | **292** |

- **CPU.** With the load's 0.45 ms, 32 cores allow 4,080 and 7,500 claims/s. The best runs reached 3,730
  and 6,665, or 91% and 89% of that.
- **Disk.** 4,000 claims/s write 1.16 GB/s. One machine's disk took 1.05 GB/s for 15 to 30 s and then
  0.53 GB/s, which allows 1,800 claims/s. On `tmpfs` the other machine decided 3,581 to 3,695/s, no more
  than on its disk, so there the CPU is the limit.
- **One thread.** The event loop allows about 9,400 claims/s on any number of such cores. 10,000 needs
  parallel execution as well as more cores.

Both profiles are flat. SHA-256 and the vocabulary lookup lead, at under 10% each.
