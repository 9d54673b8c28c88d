# A long history

**Problem.** With ten million stored decisions a cluster should keep 80% of its throughput, restart a
node within 5 s and use no more memory. A node with an empty disk should vote within 60 s at one million.

All figures are from one 32-core machine that ran 13 nodes and the load, unless a line says otherwise.

## Getting there

Growing the log through consensus takes about 40 minutes, and 13 copies of its archive do not fit the
disk. `bench --preload` imports generated records once (94 s and 3.7 GB for ten million) and hard-links
the tables. [docs/reference/benchmarking.md](../docs/reference/benchmarking.md#preloading) lists what such a store lacks.
Sequential claim IDs would have flattered the result, since new rows would then overlap no old table, so
the IDs are in random order.

The preloaded log comes before round 1. My first empty-disk run therefore measured nothing: the node
replayed round 1 on an empty log and reported ready with 48,374 records. The benchmark now reports that
as a violation. I then assumed that it was enough to wipe after the first snapshot. It is not: the node
executes early rounds while it negotiates the transfer, and stops on the root mismatch.

## What was slow

The first run, at 3,000 claims/s with a restart in it, decided 2,369 a second against 2,844 on an empty
store, refused 10% of the load, and took 9.8 ms of CPU a claim against 7.9.

**Absent keys.** Every admission reads a claim row that does not exist. Pebble's `Get` skips the Bloom
filters of the last level, so each one decompressed a 16 KB block and evicted another. An iterator with
`UseL6Filters` is no slower in any case (one run each, ten million rows, busy machine):

| read | `Get` | iterator |
|---|---|---|
| absent key | 19.1 µs | 5.7 µs |
| random key | 17.1 µs | 16.4 µs |
| one of 100 hot keys | 5.8 µs | 4.9 µs |

**Replay after an outage.** Peers keep about a minute of blocks, and a node within that range replayed
them all, although importing a record is far cheaper than executing its claim and 13 votes. A recovering
replica that is 4,096 records behind (later 16,384, see below) now takes a snapshot, at most twice, so that it cannot chase
snapshots for ever. A ready replica never does: it would drop out of the committee just when the load is
highest. With 4 nodes at 1,000 claims/s on a busy machine, after 30 s down, alternating runs were ready in
4.4, 3.8 and 3.0 s, against 4.5, 6.1 and 4.7 s. The price is a back-fill of the archive afterwards.

## Results

`quorate bench scenarios/scale/large-history.yaml --duration 22s --preload N` offers 6,000 claims/s, more
than the cluster takes. The runs are in the order in which they were made; there are only two pairs.

| seed | stored decisions | decided a second | CPU ms a claim | largest node, MiB |
|---|---|---|---|---|
| 1 | 1 | 3,709 | 6.5 | 1,451 |
| 1 | 10 million | 3,249 (88%) | 7.8 | 1,441 |
| 2 | 1 | 4,586 | 5.6 | 1,529 |
| 2 | 10 million | 3,791 (83%) | 7.5 | 1,540 |
| 2 | 10 million, last-level filters off | 3,494 (76%) | 8.0 | 1,628 |

The margin is no larger than the difference between the two empty runs. In a 4-node profile with ten
million decisions, point reads took 12% of a node's CPU and compactions 6%. A node starts with 82 MiB
against 77.

**Restart** (`restart.yaml --duration 15s`, ten million decisions, three kills in one run): ready in 0.69,
0.64 and 0.74 s at 11 claims/s, and in 1.1, 1.2 and 1.9 s at 1,000. The latter run had a median latency of
8.1 s and a p99 of 14.2 s. That was the scenario: its default `max_in_flight` of 2,000 carries about 600 claims a
second, and the rest queued in the generator. With 50,000 the same run has 3.3 s and 7.9 s. At 3,000 claims/s a restart took 14.5 s, and 10.4 s
on an empty store, one run each before both changes above: the node must execute faster than a cluster
that is near its limit.

**Empty disk: missed at 2,000 claims/s** (`empty-disk.yaml --preload 1000000`).

| cluster | conditions | ready after |
|---|---|---|
| 13 nodes, 2,000/s | load average 54 to 111 from other work | 66 s, just after the load had ended |
| 13 nodes, 2,000/s | beside a second import | not before the run ended, 26 s of load and the drain later |
| 4 nodes, 1,000/s | busy machine | 24 s |

Of the 66 s, the first transfer took 51 s, although importing the same records takes 12 s. A second transfer
took 6 s, and the replay 8 s. The likely cause, not confirmed by a profile, is that the transfer has one
request of 1 MiB outstanding: about 500 round trips, each of which waits for an `Advance` and an fsync on
both nodes.

## A pipelined transfer

A transfer now keeps 8 snapshot chunks or 16,384 records requested. I kept one peer at a time: its responses arrive
in order, so there is no reorder buffer, and a slow faulty peer is chosen no more often than before. A log request
covers the records up to a multiple of 4,096, so the next request can leave before the response.

On the busy machine the empty disk was ready after 24 s instead of 66 s: 18 s for the million records, 1 s for a second
transfer and 5 s of replay. The import is now the limit, at 60,000 records a second under load. On a dedicated machine it was ready after 18 s.

## Restart under load

`restart-loaded.yaml` restarts three nodes at 3,000 claims/s. Traces showed four faults:

- The process spent 0.4 to 2.5 s before it opened its store ([full-restart.md](full-restart.md)).
- The node fetched rounds from its last executed commit, although its DAG already held 100 more.
- A lag of 4,096 records began a transfer, but a snapshot interval at this rate has 10,000, all on the node's own disk.
  The threshold is now 16,384.
- Each peer's goroutine waited for the lock with every message, and a replay holds it for 300 ms at a time. So the node
  took in one message per peer and `Advance`, and its responses queued behind seconds of live blocks. Messages now wait
  in a bounded inbox, and a response has up to 8 MiB of rounds instead of 2.

The first three were not measured apart. The last, in three alternating runs on a dedicated machine with one million decisions:

| build | ready after, s |
|---|---|
| before | 5.1, 6.3, 2.4; 3.6, 1.7, 2.5; 3.7, 1.5, 2.4 |
| inbox | 3.5, 1.5, 2.6; 3.1, 1.4, 2.0; 3.3, 3.8, 2.0 |

A node replays about 11,000 claims a second when it has a core to itself, and must gain on the arrivals. With ten million
decisions on a machine that other work saturated, it replayed about 5,000 and took 5 to 15 s. With that machine quiet, two
runs took 4.3, 4.4, 2.7 s and 4.1, 4.0, 2.2 s.
