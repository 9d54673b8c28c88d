# The figures of rules version 2

This was the performance page of `4aa2214`. [final-waits](final-waits.md), [cpu-per-claim](cpu-per-claim.md) and [staged-capacity](staged-capacity.md)
replace most of it. The shard rebuild, the four committees, the leader-based protocol and the log of a million decisions were not measured again.

Unless stated, the figures use 13 nodes and simulated models, with 20 KB rationales that compress 2.8 to 1, and with
fsync, signatures and the checker on. The commands are `quorate bench scenarios/FILE.yaml` from a build
with `CGO_ENABLED=0`. [Benchmarking](../docs/reference/benchmarking.md) defines the measures, and each run checks every
answer. A range covers three runs unless stated, and a missed goal is in bold. `journal/` has the runs
and the commit of each; not all are of the newest one.

- *One machine* has 32 AMD EPYC vCPUs and runs all nodes and the load. Its disk writes about 1 GB/s, and
  half of that under a sustained load.
- *Separate machines* are virtual machines whose traffic goes through an overlay network that uses their cores. Their
  processors differ in speed by up to a factor of 2.

## The wait at 40,000 claims an hour

The wait runs from the submission to the verified certificate, on one machine. A claim is payable if it
ends in a semantic commit.

| Scenario | Goal | p99 in s | Payable | Calls per claim | Model-seconds |
|---|---|---|---|---|---|
| `models/healthy` | 5.2 s, 99.5%, 18 calls, 34 model-seconds | 4.63 to 4.84 | 99.6% to 99.9% | 17.0 to 17.3 | 32.7 to 33.4 |
| `peak`, with a first burst of 2,000 and no refusal | the same | 4.92 to 5.11 | 99.7% to 99.8% | 17.1 to 17.5 | 33.0 to 33.3 |
| `models/fast` | 3.5 s, 42 model-seconds | 3.30 to **3.56** | 99.7% to 99.9% | 32.3 to 33.3 | 40.9 to 41.4 |
| `models/fast` for 600 s | the same | 3.22 to 3.26 | 99.8% to 99.9% | 32.8 to 33.0 | 41.2 to 41.4 |
| `models/four-dead` | 7 s, 93% | 5.79 to 5.96 | 93.5% to 94.5% | 19.7 to 20.0 | 28.2 to 28.8 |
| `models/four-late` | 10 s, 93% | 9.42 to 9.46 | 93.8% to 94.5% | 20.5 to 20.7 | 35.8 to 36.1 |
| `models/four-dead-drift` | 78% | 8.14 to 8.93 | 79.6% to 80.7% | 21.5 to 21.9 | 30.7 to 31.1 |
| `models/four-poison` | 78% | 9.38 to 9.40 | 83.7% to 86.6% | 23.7 to 25.1 | 39.0 to 40.2 |
| `models/slots`, including retries after 429 | 99% | 98 to 100 | 99.8% | 23.8 to 24.4 | 114 to 118, with queuing |
| `models/outage`, including its 60 s | 90% | 62 to 64 | 98.8% to 99.8% | 23.7 to 24.7 | 33.6 to 35.3 |

Each run has its own seed. The first three rows cover six runs of 120 or 150 s, with up to six clusters at once on one machine.
The others cover three runs of 100 to 190 s unless stated, each alone on 8 vCPUs. On so few cores, the burst of `peak` had a p99 of 5.9 s in one run of an earlier build.

The service itself adds 193 to 196 ms to the models' wait at the p99 (`overhead --duration 15s`), and the
13 nodes together use **3.9 to 4.3 cores**, against a goal of 2.

## The wait with four Byzantine replicas

The goal is a p99 of 10 s. Each cell is the p99 in seconds of one run, unless it gives a range.

| Behavior | One site, 11 claims a second | Three sites, 11 a second | Three sites, 500 a second |
|---|---|---|---|
| none | | 9.5 | **10.6** |
| `rush` | 5.1 | 9.0 | **10.2** |
| `late` | 9.4 | **10.9** | **11.5** |
| `disrupt` | 4.8 | **11.0** | **11.1** |
| `disrupt` and `late`, the worst known attack | 9.68 to 9.74 | **12.1** | **13.6** |
| the same, with a burst of 1,750 claims | **10.8** | | |

The first column is `adversaries/NAME --rate 11.1 --duration 60s --cluster` on three machines with 8 vCPUs. The others
use 13 such machines, 80 ms between sites, and the mock model and workload of `conformance/`. About 2% of that workload are
amendments that the policy forbids, which wait for a whole answer window, so the columns do not compare.

## Capacity of one machine

| Measure | Command | Goal | Result |
|---|---|---|---|
| Decisions a second | `capacity --rate 4500 --duration 60s` | 1.5 times the previous release | 2,525 to 3,038 with a p99 of 10.9 to 11.4 s, or **1.47 times** in the median |
| Node CPU per claim | the same | | 8.0 to 9.3 ms |
| Bytes written to the disk per claim, by all nodes | the same | 35% fewer than the previous release | 226 to 229 KB, or 36% fewer |
| Growth of all data directories per claim | the same | | 205 to 206 KB |
| Memory of the largest node | the same | 2 GiB | 1.73 GiB |
| Restart at 3,000 claims a second | `scale/restart-loaded`, nine restarts | 5 s | 2.1 to 4.7 s, and once **5.4 s** |
| Rebuilding the shards of an empty disk | `scale/shard-rebuild --duration 85s` | 100 MiB/s | 118, 147 and **64 MiB/s** |
| The same for shards of single replies, as written at 11 claims a second | `BenchmarkRebuild`, one run | 100 MiB/s | **52 MiB/s** |

The processors allow about 3,700 claims a second, and the disk about 2,100 while it is slowed. A restart is bound by
execution, so it lengthens quickly near capacity: an earlier build took 9 to 16 s in a run that needed a sixth more CPU for each claim.

## Capacity of separate machines

The command is `capacity --cluster`, from two clients on further machines.

| Measure | Goal | Result |
|---|---|---|
| Decisions a second for 120 s with 8 vCPUs, offered 5,500 (one run) | 10,000 with a p99 of 10 s | **5,361** with a p99 of 7.1 s |
| The same, offered 6,000 and 7,000 (one run each) | | 5,661 and 5,659, with a p99 of 10.5 and 11.1 s |
| Four of those machines lose power at 3,000 claims a second | no refusal, p99 10 s | no refusal, p99 7.7 to 8.9 s |
| Four committees on 52 machines with 2 vCPUs (`scale/four-committees`) | 3.6 times one | 3.8 to 4.2 times: 4,972 to 5,615 a second against 1,300 to 1,374 |

A claim costs each node 740 µs of CPU, and its overlay network another 170 µs, so 8 vCPUs allow about 8,500 claims a second.
The event loop of the slowest machines is the limit before that. `journal/concurrent-execution.md` has the profile.

## Against a leader-based protocol

`bench/` runs the same node, voter and hedging over SmartBFT. The runs alternated.

| Measure | Quorate | SmartBFT |
|---|---|---|
| p99 that the service adds, healthy, at 11 claims a second | 192 to 197 ms | 80 to 87 ms, with 33% to 39% more CPU |
| The same with each design's worst known four faulty replicas, at 50 a second | 395 to 423 ms | 1,352 to 1,387 ms with leader rotation, and 1,607 to 1,611 ms without |
| p99 of the whole wait, healthy, on one machine with 8 vCPUs | 4.53 to 4.81 s | 4.34 to 4.73 s |
| Goodput on that machine, in claims a second | 488 to 594 | 491 to 594 |

`journal/leader-based-peer.md` has the scenarios.

## A log of a million decisions

On one machine with 4 cores, four nodes decided a million claims with 200-byte rationales. Nearly all had declared facts, which did not
slow `submit`. The console's requests then took 1 to 11 ms, `token add` 47 ms with 1,000 tokens, and `set-retention` 0.3 s.
On an export of 99,000 of those decisions, `policy test` took 13 s, and `model eval` 27 s with 1,000 calls. For 10,000 decisions,
`export --claims` takes 7 to 8 s, and `verify --complete` 4 to 6 s.
