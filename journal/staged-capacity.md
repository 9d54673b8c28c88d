# Capacity with separate stages

## Problem

The goal was 10,000 claims a second on 13 machines with 8 vCPUs. After [the split](stages.md), an offer of 8,000 instead
collapsed to 3,500, where `4aa2214` gave 5,930.

The event loop had slowed its rounds to 5 a second under load. The orderer keeps 20, so the slowest executors fell
behind without bound. Tallies stayed open for their votes, and the collector took 29% of the CPU at the memory limit.

## Options

Each row is one run of 40 or 45 s, offered 7,000 a second unless stated. The machines shared their hosts with other
work and lost up to 2 vCPUs to it, so differences in rate of 10% mean nothing.

| Variant | Decisions a second | Nodes whose votes were over 10 s late | p99 |
|---|---|---|---|
| `4aa2214` | 5,540 | 0 | 11.2 s |
| 40 ms rounds, memory limit 4 GiB | 5,920 | 4 | 17.5 s |
| 80 ms rounds, 4 GiB | 5,230 | 2 | 13.4 s |
| 140 ms rounds, 4 GiB | 5,570 | 0 | not recorded |
| 120 ms rounds, 1,750 MiB | 4,310 | 6 | not recorded |
| 120 ms rounds, 4 GiB, offered 8,000 | 5,820 | 1 | not recorded |
| The same with four times the ordering ceiling | 5,530 | 1 | not recorded |

## Choice

Rounds grow from 40 to 120 ms between 2,500 and 5,000 own votes a second. The memory limit follows the machine, and bounds the
undecided attempts. An overload at 1,750 MiB with that bound was not measured on these machines.

Prefetching tallies is back, since it cut the serial time of votes from 8.3 to 5.5 of about 90 profiled seconds. Snapshot
chunks are compressed concurrently. Neither has a measured effect on the rate.

## Result

The runs lasted 120 s and alternated. Each figure is the median of the nodes in one run.

| Offered | Build | Decisions a second | Node CPU per claim | With the overlay network | Busy vCPUs | p99 |
|---|---|---|---|---|---|---|
| 5,500 | `4ac520c` without huge pages | 5,113 | 809 µs | 1,028 µs | 5.3 | 11.3 s |
| 5,500 | `4aa2214` | 5,262 | 750 µs | 955 µs | 5.0 | not recorded |
| 6,500 | `4ac520c` | 6,039 | 721 µs | 908 µs | 5.5 | 20.0 s |
| 6,500 | `4aa2214` | 5,297 | 791 µs | 986 µs | 5.3 | 19.8 s |

The roofline is 8,800 a second, of which 6,039 is 69%. The executor's goroutine uses 83 µs per claim and also waits for its
workers, which saturates it on the slowest machines.

| Part of the profile at 6,500 a second | Share |
|---|---|
| The ledger's concurrent checks, decisions and snapshot encoding | 19% |
| Compressing rationales | 15% |
| The executor's goroutine, with its part of the first row | 13% |
| SHA-256, in all parts | 7% |
| System calls | 7% |
| The simulated model | 6% |
| Point reads | 5% |
| Garbage collection | 4% |

The next step would be to verify the batches of a commit while the one before executes, and to encode snapshots from a view.

## Large committees

At 11 claims a second on machines with 2 vCPUs, 49 replicas added 1.9 and 2.3 s at the p99. Verifying signatures took 38% of
the CPU, most of it for acknowledgements, because each late block gets its own. An acknowledgement delay of 50 ms instead of 10 gave 0.74, 0.85 and 1.15 s.
