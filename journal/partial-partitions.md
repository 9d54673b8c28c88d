# Relaying across partial partitions

## Problem

At `bec2ce3` blocks crossed a partial partition, because peers fetched them from each other, and shards did
not, so every claim expired. The first remedy, at `357ad32`, was a TLS tunnel for each pair. It had three faults.

- The only bridge between two groups of six carried 72 directed links, and sent 9.6 times its normal traffic.
- A Byzantine intermediate node could delay a tunnel and keep it.
- Detection and handshakes paused ordering for 5 s, and a starved machine opened tunnels although every link worked.

## The floor

At 11.1 claims/s a node normally sends 2.1 Mbit/s. An author on either side reaches 7 holders, and needs 9.

| What the bridge must send | Mbit/s |
|---|---|
| 2 base-code shards of 1.6 KB for each of 12 authors | 3.4 |
| Each block and acknowledgement once | 0.7 |
| Its own shards, blocks and acknowledgements, at the slower pace of rounds | 1.8 |
| Sum | 5.9, or 2.8 times normal |

Shards dominate at higher rates, where the same sum approaches 4 times.

## Options

| Option | Judgement |
|---|---|
| Tunnels through f+1 nodes at once | It bounds the delay, but multiplies the pairwise traffic. Not built. |
| Probing each candidate and keeping the best tunnel | A Byzantine node can tell a probe from data. Not built. |
| A code of 3 data shards, so that no shard crosses | Repair needs f+1 matching shards, so 4 lost disks would leave a segment beyond repair. Not built. |
| Two shards for each reachable holder | No shard would cross, but the store, the index and repair all assume one. Not built. |
| **Signed packets on the existing streams, resent through f+1 nodes when late** | Chosen. A broadcast crosses once, and the third connection for probes is gone. Shards still use gRPC, in a byte stream inside the packets, so that their limits stay in one place. |

## Steps

The bridge's payload in Mbit/s, one run each. "Virtual" is the 13 real nodes in one process under `testing/synctest`, with
sites 80 ms apart and a mean jitter of 8 ms. It counts TLS framing too, and its normal traffic is 2.7.

| Change | Virtual | 13 machines |
|---|---|---|
| Pairwise tunnels (`357ad32`; normal 1.7) | | 16.4 |
| Packets, and only a quorum's shards (`d98868a`, without jitter) | 8.8 | |
| That, beside the longer timeout for stragglers (`4cda922`) | 14.2 | 11.2 |
| The base code while several holders are relayed (`df573d5`) | 9.3 | |
| Requests for parents wait 60 ms more (`1d46f20`) | 8.3 by subtraction | 7.2 |
| Also sealing a segment only every 200 ms | 7.7 | |

I had assumed that the high-rate code would fail by itself in a partition. Instead its segments waited until all deferred
shards were released, then succeeded, and so kept the code. The last row was dropped, because it uses up to 200 ms of the
margin within which a late vote counts.

My first budget was 4 MiB/s for each origin and target. Copies turned that into 44 MiB/s for each Byzantine origin, on a
healthy network. It is now 2.7 MiB/s over all targets.

## Final measurements

For the network faults, thirteen virtual machines of one core formed three sites, 80 ms apart, at 11.1 claims a second.
The simulated models took 0.5 to 8 s and never diverged, and every accepted claim committed. Each cell has two runs under rules
version 2, at `fb2dd38` and `529d31d`. `scenarios/bridged-partition.yaml` and `two-sites-cut.yaml` apply similar faults on one machine.

| Period | Busiest node (Mbit/s) | Wait p99 (s) | Longest pause (s) |
|---|---|---|---|
| No fault | 2.5, 2.1 | 5.4, 6.2 | 0.5, 0.6 |
| Nodes 0–5 cut from 7–12, the first 10 s | 8.3, 8.8 | 5.9, 6.3 | 0.8, 1.6 |
| Two sites cut from each other, the first 10 s | 4.4, 3.9 | 5.4, 5.5 | 0.5, 0.7 |
| Links of 10 Mbit/s, after a burst of 2,000 of which a sixth was admitted | 3.8, 4.8 | 13.1, 12.6 | 6.4, 2.1 |

## Exact behavior in version 5

A node that misses a peer's heartbeats for about 1.25 s reaches it through their common neighbors, and logs `peer is reachable only through another node`.
A link that drops only large packets still carries heartbeats, so the relay then starts after up to 13 s, once the receiver has closed the connection.
Two nodes without a common neighbor do not communicate. `quorate_sent_bytes_total{channel="relay"}` counts this traffic, which is limited for each origin.
A receiver checks relayed packets in a separate queue and budget for each origin and forwarder, so they do not delay the forwarder's own messages.
A new shard crosses the relay only if a quorum needs it. A holder rebuilds the others from its direct peers once they are 30 s old, if it has at most
three relayed peers, or six neighbors in common with the author. Otherwise it waits for the end of the partition, and its redundancy stays unverified.
While four nodes are unreachable, such a segment may have no spare shard. The holder then counts it as at risk, and rebuilds it through the relay at up to 32 KiB a second.
So it does with a damaged shard that its direct peers cannot supply.

The origin signs and numbers each relayed packet, so other nodes can neither forge, reorder nor replay it.
An unacknowledged packet is sent again through f+1 neighbors. **Two honest nodes with an honest common neighbor therefore
exchange a message within 750 ms plus two link delays** once they relay, whatever Byzantine replicas do. The bound does not cover the change of route:
a failed link first costs 1.25 s of detection and a round trip through the neighbor, and the messages of that time are sent or fetched again. Just after one of the two has restarted, a replayed
greeting can delay their session once, by up to 7 s.

### Long round trips

A direct link is *slow* if its round trip is 2 s or more when it connects, until a later measurement is shorter. A link that slows down while it is connected keeps its traffic.
A slow link carries nothing for other nodes, and its ends use the relay for as long as that acknowledges each packet within the link's one-way delay.
Otherwise they use the link for 4 s, and four times as long after each further failure, until the relay has lasted an hour or the link reconnects.
Each change of route loses the messages in flight and reopens the connection for shards. Byzantine replicas can force one only if no honest neighbor has fast links to both ends.

An author limits its unacknowledged shards to what a link carries in 0.5 s. If a quorum of holders takes longer, it may also send the shards of 11 replies of 20 KB a second,
for a round trip of up to 8 s. A distant author thus keeps up with that load, and a burst queues.
Only a holder's shortest round trip of the last 2 minutes counts, so the queue that a burst builds on a slow link does not raise the limit.
After a round trip has risen, distant authors can fall behind for 2 minutes or more.

A client's call to a node times out after 3 s. Calls that read have 8 s while more than f nodes are that slow. A read of a decision needs two round trips within its own timeout of 8 s.
