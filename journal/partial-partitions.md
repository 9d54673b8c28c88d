# Dispersal across partial partitions and slow links

## Problem

At `bec2ce3` blocks crossed a partial partition, because peers fetched them from each other, and shards did
not. Repair then downloaded the same 4 shards of every segment that needed 5, at every pass over a growing queue.

## Options

| option | judgement |
|---|---|
| Forward shards and acknowledgements as messages | Needs signatures on both, which once cost 8% of the path's CPU, and the certified DAG would need forwarding of its own. Not built. |
| A tunnel in a gRPC stream | Each stream lets its caller fill a 16 MiB buffer, and a caller needs 24 of them. Not built. |
| **A tunnel in its own TLS connection** | Serves blocks and shards with no change to either protocol, and buffers 32 KiB each way. |

A tunnel closes as soon as the direct path works, so on a working network no traffic depends on a third
node. Each probe carries its sender's reachable peers; otherwise every node would keep asking every other for
a tunnel to a dead one. A Byzantine intermediate node can still slow a tunnel while the direct path is down.

Repair is bounded separately. It stops listing when segments of more than f authors fail, and retries one
segment per author and poll until one succeeds.

## Results

Thirteen processes behind the benchmark's proxy at 11 claims/s, one run each, on 32 cores with a load average
of 60 to 120. The new column includes the certified DAG, the answer window and hedging.

| scenario | `bec2ce3` | tunnel, on the old ordering | now |
|---|---|---|---|
| `bridged-partition.yaml`: expired of 670 | 299 | 0 | 0 |
| its p99, and its longest pause | 21.3 s, 12.1 s | 8.8 s, 3.1 s | 8.5 s, 5.4 s |
| `two-sites-cut.yaml`: Mbit/s sent by a node of the third site, before | 2.0 | 4.1 | 2.9 |
| during the cut | 70 to 147, from 30 s into it | 8.0 to 9.2 | 5.1 to 6.6; 9.2 in the first 10 s |

The last run of the second scenario was cut for 58 s instead of 110. In the first scenario the only bridge
forwards 20 to 23 Mbit/s.

## Links capped at 10 Mbit/s

A batch of up to 4 MiB on each of 12 connections takes 40 s on such a link, and starts again after a timeout.
Batches now follow a window that aims at 500 ms. Shards that a vote waits for go first, and repair leaves alone
what an author still has queued, because a rebuild downloads 8 times as much as a delivery.

| run | result |
|---|---|
| 3 nodes capped, a burst of 2,000 | The observed capped node had the whole log again 90 s after the burst. By my estimate its link needed 60 s for the bytes alone. |
| all nodes capped, a burst of 1,000 | Back to normal in about 60 s, p99 46 s. `bec2ce3` took over 110 s, p99 55 s. Both miss 30 s for about half of the claims. |

Blocks have no priority over shards on a saturated link, so rounds took about 3 s in the second run.

My first window measured the whole exchange. A disk with fsyncs of 500 ms would have held it at its minimum,
where larger batches are the remedy. The holder now reports its own time, and the author subtracts it. Both
runs predate that change.
