# Concurrent execution, and the capacity of separate machines

## Problem

Thirteen machines of 8 vCPUs should decide 10,000 claims a second. At `357ad32` they decided 3,750 on one set of machines,
and about 4,700 over 10 s on another, with a third of their processor time idle. The event loop, which runs consensus and the ledger, took 124 µs of CPU
for each claim, and a node 790 µs in all.

The machines are virtual, and their traffic passes through tunnels that use their cores. Each experiment got new
ones. In one run the same work cost the slowest node 1.5 times the CPU of the fastest, and the host withheld up to
a fifth of a machine's time. So only runs on one set of machines compare, and a gain below 10% does not show.

## Result on separate machines

**The target is missed.** These are runs of `capacity.yaml --duration 120s --cluster` at `1272879`, from two clients on
their own machines, with fresh seeds. The p99 is that of the slower client. No run had a violation or an undecided claim.

| offered/s | decided/s | p99 | refused as overloaded |
|---|---|---|---|
| 5,500 | 5,361 | 7.1 s | 0.3% |
| 6,000 | 5,661 | 10.5 s | 1.1% |
| 7,000 | 5,659 | 11.1 s | 14% |

In the second run a node used 4.2 cores, and its machine 5.2 with the tunnels. These are the samples of four nodes:

| work | share | µs per claim and node |
|---|---|---|
| compression and erasure coding | 18% | 135 |
| simulated model (5%), the reply's hash (3%), races, canonicalizer and own check | 18% | 130 |
| event loop | 14% | 100 |
| gRPC, TLS, and checks of received blocks and shards | 13% | 95 |
| the ledger's other goroutines | 12% | 90 |
| collector and scheduler | 12% | 85 |
| Pebble, value files and shard files | 5% | 40 |
| reads, and all else | 8% | 65 |
| **node** | | **740** |

With the tunnels a claim costs a machine 910 µs, and the host granted 7.7 of the 8 vCPUs. That allows 8,500 claims/s, of
which 67% were reached. So 10,000 would need 15% less work even on fully busy processors. The rest of the gap is the
event loop of the slowest machines. In an instrumented run at about this rate, it was busy for over 90% of the time on three of
nine nodes, against 60% to 75% on most others. A tenth of that is the fsync.

When four machines, one of each family, went silent and lost power 15 s into 50 s at 3,000 claims/s, three runs had no refusal
and a p99 of 7.7, 8.9 and 8.4 s. The later `529d31d` lengthens the window's margin on slow rounds, and these runs were not repeated.

Four committees on 52 machines of 2 vCPUs were offered 1,800 claims/s each for 40 s, at `06023cc`. Those runs alternated
with one committee alone, each time on another 13 of the machines.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| one committee: decided/s, p99 | 1,300, 9.5 s | 1,374, 9.7 s | 1,329, 10.6 s |
| four committees | 4,972, 11.0 s | 5,506, 11.6 s | 5,615, 11.7 s |
| ratio | 3.82 | 4.01 | 4.22 |

## Result on one machine

These are three alternating runs of `capacity.yaml --rate 4500 --duration 60s` on 32 vCPUs, with fresh seeds and the same text.
The medians differ by a factor of 1.47, so **the target of 1.5 is missed**, by less than the spread of the runs.

| | `bec2ce3` | `76df4b5` |
|---|---|---|
| decided/s | 1,948, 2,070, 1,899 | 2,525, 3,038, 2,869 |
| p99, s | 15.0, 15.5, 14.5 | 11.4, 11.2, 10.9 |
| node CPU per claim, ms | 9.4, 8.6, 8.4 | 9.3, 8.0, 8.1 |
| written to the device per claim, KB | 355, 354, 362 | 226, 228, 229 |
| shards sent per claim, KB | 226, 226, 226 | 145, 147, 146 |
| `overhead.yaml --duration 15s`: cores, p99 in ms | | 4.28, 196; 4.15, 193; 3.91, 195 |

With the load's 0.6 ms the processors allow 3,660 claims/s, and the median is 78% of that. They are 89% busy while the disk
is fast. For about a third of each run the disk slows to about 480 MB/s, which allows 2,100. Nearly all of the gain over
`bec2ce3` thus comes from fewer bytes. Runs of 40 s at `1d46f20`, which meet less of the slowdown, gave a factor of 1.30.

## Changes that stay

`BenchmarkExecute/large-commits` executes commits of 1,500 claims on 8 vCPUs. Its figure is the wall time per claim.

| change | its own gain |
|---|---|
| Votes and batches are checked, tallies evaluated, and records and snapshots encoded on several goroutines | That benchmark: 115 to 67 µs, in one run each. The ledger's total CPU did not fall. |
| The evaluation selects the tallies that can be emitted or closed | 69.8, 67.1 and 69.4 µs to 69.2, 63.1 and 60.8 µs. |
| The canonicalizer cuts the rationale out before it parses | `BenchmarkCanonicalize20KB`: 24.7 to 26.4 µs before, and 3.8 to 4.2 µs after. |
| A block's Merkle root is computed without allocation | Its samples halved in profiles of four nodes. The library's hasher had made 6% of a node's garbage. |
| Ballots start and end on their own goroutine | They had taken 3% to 9% of the event loop's wall time. |
| A memory limit of 1,750 instead of 1,500 MiB | The collector took 12% of the CPU at 1,500 MiB and 2% at 6 GiB. The new value is the most that fits 2 GiB, and was not measured alone. |
| Fewer snapshots under heavy load | At 6,000 claims/s offered and a third of the snapshots, the longest step of a typical node in 4 s was 185 to 270 ms instead of 223 to 449 ms. |
| A replica signs while its execution has a backlog | See the next section. |

The concurrent parts only read shared state, or write to one tally each, and the ledger applies their results in commit
order. A checked vote is only a cache entry: execution handles every vote that lacks one, and a test compares the two.
The simulation runs the same tasks on one goroutine.

Sharding the whole ledger by history was not built. An exclusion, the archive's indexes, calibration and the log each
depend on the order of all votes or decisions, and they are most of what remains on the loop.

Longer gaps between snapshots lengthen a restart. They therefore apply only from 18,000 undecided attempts, which is
half as many again as 3,000 claims/s produce.

## A slow node stopped voting

With the load rising to 8,000 claims/s, the two slowest nodes executed within about a second of the others, yet signed
almost nothing for 40 s. A replica signed before execution only within six rounds of its peers, and after execution only
when no commit was left. These two never reached either state again. They still counted as reachable, so every tally stayed
open until its expiry, and the largest steps of all nodes grew to 1.5 s.

| the same rising load, on different machines | decided/s | p99 | payable |
|---|---|---|---|
| before | 5,110 | 19.6 s | 96.2% |
| signing up to 32 rounds behind, with the dispatcher, fewer snapshots and 1,750 MiB instead of 4 GiB | 5,556 | 10.2 s | 99.8% |

Raising the limit for every replica failed two simulation tests in which a replica resumes after a pause. The higher
limit thus applies only after a step that could not finish the backlog.

## Not kept

| option | result |
|---|---|
| Executing the next commit during the fsync of the last | The fsync takes a tenth of the loop's time, but it decided 4,800 claims/s against 4,865 without it. It would also weaken the rule that the simulation checks. |
| One system call for all TLS records of a write | gRPC's writer took 7.6 against 8.0 s of the samples, and the tunnels no less. |
| Reading the next 64 tallies ahead, as in `cache-warming.md` | 61.0, 61.7 and 61.4 µs against 69.2, 63.1 and 60.8 µs. |
| Finding all tallies of a task before checking its votes | 69.6, 64.8 and 68.4 µs against 69.4, 68.1 and 70.0 µs. |
| Compressing a batch's values on several goroutines | 56.9, 66.7 and 67.4 µs against 69.6, 64.8 and 68.4 µs. In a cluster the loop still waited 3% to 4% of its time for them. |
| A tokenizer without branches or bounds checks | 145 against 130 µs for a reply. |
| The simulator's prose with fewer branches | 36 to 41 against 39 to 41 µs. |
| Huge pages for the whole machine | 3.43 and 3.54 against 3.46 and 3.50 ms of CPU per claim, on four nodes. |
| A memory limit of 6 GiB | About the same rate. The first touch of each page costs a virtual machine much of what the collector saves, at least in 30 s. |
| Nine entry nodes instead of five | No higher rate. |

Four more variants ran twice each, in rotation on the same 13 machines at 5,000 claims/s. The figures are a machine's busy cores.

| variant | cores | judgement |
|---|---|---|
| unchanged | 4.80, 4.70 | |
| profile-guided optimization | 4.79, 4.84 | No gain. |
| `GOMAXPROCS=16` | 4.80, 4.77 | No gain. |
| at most three goroutines in the ledger | 4.63, 4.69 | Within the noise, and the loop was slightly busier. |
| 30 ms instead of 10 ms between shard fsyncs | 4.62, 4.47 | About 4%, for up to 20 ms on each vote at low load. |
