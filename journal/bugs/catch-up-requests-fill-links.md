# Requests for old records filled the links of honest nodes

**Found by** a model that read the serving code while it worked on [refunds](../refunds.md). Nobody had measured the effect.

**Symptom.** Each peer could draw 8 MiB a second of records, snapshots and archive from each node, for ever. On slow links, four such peers broke the 30 s promise.

**Cause.** Catch-up responses yielded only to the messages for the same peer. They competed with the blocks and shards for all other peers.

**Fix.** A node cannot tell whether a peer needs the data, so it goes by its own state. While its votes take over 3 s although rounds complete, all catch-up responses
share 1 Mbit/s. The limit applies when a message leaves the queue, because each peer's queue holds 24 MiB. It does not apply while ordering is stalled, when a quorum may need the requester.

These are single runs of `quorate bench` with 13 nodes on four cores: two bursts of 2,000 and 100 claims a second, on links of 10 Mbit/s with a delay of 40 ms.
In a temporary build, four nodes had unlimited links and asked each other node for the log at every tick.

| | Before | After |
|---|---|---|
| Admitted claims that were decided within 30 s | 56.9% | 99.6% |
| p99 (s) | 40.4 | 28.6 |
| Decisions a second (42 without the attack) | 13.9 | 22.7 |

The simulation showed no harm to ordering under the same attack, because it has no shards. Slow rounds would therefore have been the wrong signal.

**Cost.** A node catches up slowly from peers whose votes are that late. An [attempt to narrow that](../catch-up-limit.md) was undone.

**Limit.** The attackers still take the capacity that leaves votes under 3 s, so more claims get `429`. No node can stop a peer from flooding its inbound link.

**Test.** `TestCongestedNodeSharesOneRateAmongItsCatchUpResponses`.
