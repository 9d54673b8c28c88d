# Links capped at 10 Mbit/s

## Problem

With all 13 nodes capped, half of a burst of 1,000 claims missed 30 s, and a burst of 2,000 took 115 s.

A claim costs a node 12 KB of high-rate shards, 2 KB of votes and a thirteenth of its 15 KB of submissions. A link that
carries 9.3 Mbit/s of payload, of which the peak load uses 2.2, therefore needs 17 s for 1,000 claims and 34 s for 2,000.
The larger burst cannot meet 30 s and must be refused in part.

## Causes

A count of bytes by message kind, with the 13 real nodes in one process under `testing/synctest`, showed where the rest went.

| Waste | Remedy |
|---|---|
| High-rate segments timed out and were sent again in the base code, which is 60% larger. | A longer timeout in saturation; see [high-rate-code.md](high-rate-code.md). |
| Five entry nodes uploaded the whole burst, and the client resent it after 400 ms, two to three times in all. | Nine entry nodes, and 20 µs more for each byte. |
| A round took over 500 ms, so every replica asked every peer, which repeated a block that was still on its way. | A block is repeated only if it preceded the previous response to that peer. Repeats fell from 72 to 4 Mbit in a run. |

The server's ping timeout of 1.75 s was also its `TCP_USER_TIMEOUT`, which can close a connection on a saturated link. It is
now 10 s; that was not measured alone.

## Single changes

A burst of 1,000 on virtual time, before admission saw slow links. One run each; two runs without a change gave 29.1 and 29.4 s.

| Change | p50, p99 (s) | Kept |
|---|---|---|
| None | 22.6, 29.1 | |
| A resend timeout of 5 to 8 s | 15.2, 25.6 | As a time for each byte |
| Sync requests up to 1.5 s apart, for 10 s after slow responses | 15.9, 23.5 | No. It would also slow the catch-up after an outage, and a variant that one fast response ends gained nothing (28.7 s). |
| Shard batches from 8 KiB that aim at 200 ms, which approximates a priority for blocks | 16.5, 25.0 | No. A saturated processor looks like a slow link to it, so it could hold a busy node at one shard for each fsync. |

Blocks thus still have no priority over shards. It would shorten the pauses and not the transfer, and with admission
limiting the queue, the accepted claims keep the promise without it. [partial-partitions.md](partial-partitions.md#final-measurements) has the figures.

## Batches

A batch of up to 4 MiB on each of 12 connections takes 40 s on such a link, and starts again after a timeout. Batches follow a
window that aims at 500 ms. Shards that a vote waits for go first, and repair leaves alone what an author still has queued,
because a rebuild downloads 8 times as much as a delivery. My first window measured the whole exchange, so a disk with fsyncs of
500 ms would have held it at its minimum. The holder now reports its own time, and the author subtracts it.
