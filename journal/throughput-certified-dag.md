# Throughput on the certified DAG

`concurrent-execution.md` has the later measurements.

## Problem and result

The simulator's text now compresses 2.8 to 1, rounds need acknowledgements, and calls are hedged. Several
targets were set against `bec2ce3` on the same text. **Only the power-loss target was met, in one run.**

| measure | target | result |
|---|---|---|
| 13 machines of 8 vCPUs | 10,000/s for 2 minutes | **3,786 and 3,718/s** for 30 s, before the changes below; not measured after them |
| 4 of those lose power | no refusal, p99 10 s | no refusal and p99 7.7 s at 2,100/s offered, in the reports of two of three clients; before the changes |
| 32 vCPUs for 60 s | 1.5 times `bec2ce3` | **1.18 times** in the median; the ranges overlap |
| bytes written per claim | 35% fewer | **14% fewer** |
| CPU at 11 claims/s | 2 cores | **3.6 to 3.7**, against 2.8 to 3.0; before the changes |
| restart at 3,000 claims/s | 5 s | **4.6 to 9.6 s**, against 1.7 to 3.5 s |
| shard rebuild | 100 MiB/s | **81 MiB/s**, in one run on a busy machine |
| 4 committees on 52 machines | 3.6 times one | not measured |

The comparison with SmartBFT was not repeated. No report had a violation.

## One machine

`capacity.yaml --rate 4500 --duration 60s` and `scale/restart-loaded.yaml`, in three alternating runs on an
otherwise idle machine with 32 AMD EPYC vCPUs. Both builds refused the excess load.

| | `bec2ce3` with the new text | `b363cb1` |
|---|---|---|
| decided/s | 1,981, 1,893, 2,138 | 1,870, 2,343, 2,514 |
| p99, s | 10.5, 17.8, 17.1 | 11.0, 12.9, 9.9 |
| node CPU per claim, ms | 9.7, 8.8, 8.3 | 11.3, 9.8, 9.5 |
| written to the device per claim, KB | 351, 362, 362 | 348, 311, 297 |
| shards sent per claim, KB | 225, 226, 228 | 208, 173, 163 |
| restarts, s | 3.0, 3.5, 1.8; 2.8, 3.5, 1.8; 3.0, 3.0, 1.7 | 7.8, 8.3, 8.7; 7.6, 8.5, 9.6; 6.0, 7.1, 4.6 |

- **CPU.** At 9.8 ms, 32 vCPUs allow about 3,200 claims/s. The median is 73% of that.
- **Disk.** It wrote up to 990 MB/s, and about 480 MB/s in its slow periods, with an I/O wait of 23% to 41%.
  At 311 KB these rates allow 3,200 and 1,500 claims/s.
- **Bytes.** Shards of which 8 rebuild a segment take 151 KB, of which 139 are sent, and the store writes about
  120 KB. That floor of 271 KB is only 25% below the old build. The rest is shards in the base code, to which an
  author falls back when two holders are 150 ms late. A longer timeout was not tried, because Byzantine holders could
  add it to the wait. Storing narratives once in coded form was not built.

## Separate machines

`capacity.yaml --duration 30s --cluster`, from three clients that offered 7,500 and 5,100 claims/s in all. The p99
was 10.8 and 15.4 s. A node used about 4 of its 8 vCPUs, and its machine about 4.8 with the network tunnels.

| work | share of node CPU |
|---|---|
| event loop and ledger, on one thread | 17% |
| compression and erasure coding | 15% |
| simulated model, canonicalizer and own check | 14% |
| collector and scheduler | 15% |
| gRPC, TLS, and checks of received blocks and shards | 13% |
| races between calls, and the reply's hash | 9% |
| shard files | 8% |
| Pebble's flushes, compactions and log | 6% |
| reads | 3% |

The processors allow about 6,300 claims/s, and the event loop's 160 µs a claim about 6,200. The measured rate is
60% of either. The loop executed each commit before it proposed, so a round took the sum of execution and transmission,
about 400 ms, and the vote delay caused refusals. 10,000 claims/s need over a third less CPU per claim.

## Changes

**No change was measured alone for capacity.** The shares are those of the profile above.

| change | evidence |
|---|---|
| Blocks and acknowledgements are sent before a commit executes | The loop was idle for 37% of the time while the nodes refused claims. |
| Batch signatures and claims are checked on other goroutines | Executing batches took 20% of the loop, of which parsing took 6%. |
| An undecided tally keeps its claim for the second ballot | Reading it from the archive took 5% of the loop. |
| A fast peer's sync responses grow eightfold | Restarts took 14.9 and 11.6 s against 12.4 and 15.2 s on a busy machine, which shows no gain. |

Cache warming (`cache-warming.md`) and the reopening of table files (`flat-memory.md`) are deleted, because no run
showed 5% of capacity for either. Neither was measured on separate machines. A node's descriptors now grow with its
history, up to Pebble's limit of 512.

## Restart

A trace of one restart on a busy machine showed 1.7 s of local replay and then 2.2 s of small sync requests, one at a time.
It then spent 2 s more on fetching blocks of rounds that it had partly received. The probable cause is that a
replica holds at most 2.3 MB of an author's unaccepted blocks. That bound limits what a Byzantine author can release at
once, so it stays.

## CPU at 11 claims/s

The profile has 21% system calls, 19% signature checks and 16% scheduler. These are single runs of
`overhead.yaml --duration 20s` on a busy machine. Neither variant is kept, because each costs at least 69 ms of the p99 for a tenth of the CPU.

| variant | cores | overhead p99 |
|---|---|---|
| 40 ms rounds (kept) | 4.25 | 198 ms |
| 60 ms rounds | 3.82 | 297 ms |
| `GOMAXPROCS=1` | 3.82 | 267 ms |

## Shard rebuild

In `scale/shard-rebuild.yaml` the empty node rebuilt 848 MiB in 10.5 s, at a load average of 48. It downloads
5 or 8 shards for each that it writes, which is 400 to 650 MiB/s. The rebuild was not profiled.
