# A vote after a long partition lost its rationale

**Found by** a reading of the eviction.

**Symptom.** One of four real nodes was cut off while its model answered, until the others had evicted the claim. Its late vote then counted, and the audit had 3 of 4 rationales.

**Cause.** A segment's number follows the author's ledger, whose time stands still during a partition. The holders evict by that number, and still acknowledge older shards. That hit every reply that arrived during the partition, and not only the votes in flight at its start.

**Fix.** If a dispersal ends with a segment that is older than half of `eviction_delay`, the node waits until its ledger has one of its own new reports, and disperses the reply again. The same run has 4 rationales.

**Cost.** After a partition of over 30 minutes, the replies that are still needed are sent twice.

**A vote that was built just before the partition** already names its segment. If it is a late vote, it may be signed too, and another version of it would be evidence of equivocation.
Votes of different incarnations are no evidence, and a node now saves each answer whose vote is unordered. So a node whose uncounted late vote names a stale segment, by the ledger's time, starts a new incarnation within its process.
The check precedes the executor's handover to the orderer, so that vote enters no current block. The next incarnation disperses the saved answer again, and votes on it.
On 13 real nodes, two were cut off under load with 400 ms of their messages in flight, until the others had evicted. Before, 52 of 200 audits lacked a rationale, and afterwards none in three runs.
A pause alone did not show it in three runs.

**Cost of that.** One restart of the replica after such a partition, or after a stall of the whole committee that is as long. The node first drains its model calls, for up to a minute.
The first version canceled them, and an independent model tester got 3 and 8 of 35 disputed claims paid, because two dissenters that returned together both drew again. That case now pays none of 70, and repeats no call.

**Tests.** `TestVoteAfterTheEvictionOfItsSegmentKeepsItsRationale` in `internal/node/eviction` covers both cases, and `TestOnlyAnUncountedLateVoteHasAStaleSegment` the check.
`TestRestartForAStaleVoteKeepsTheAnswerOfAnOpenCall` holds a model call across the restart.
