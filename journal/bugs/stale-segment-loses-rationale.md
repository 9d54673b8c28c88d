# A vote after a long partition lost its rationale (partly open)

**Found by** a reading of the eviction.

**Symptom.** One of four real nodes was cut off while its model answered, until the others had evicted the claim. Its late vote then counted, and the audit had 3 of 4 rationales.

**Cause.** A segment's number follows the author's ledger, whose time stands still during a partition. The holders evict by that number, and still acknowledge older shards. That hit every reply that arrived during the partition, and not only the votes in flight at its start.

**Fix.** If a dispersal ends with a segment that is older than half of `eviction_delay`, the node waits until its ledger has one of its own new reports, and disperses the reply again. The same run has 4 rationales.

**Cost.** After a partition of over 30 minutes, the replies that are still needed are sent twice.

**What remains.** A vote that was built in the fraction of a second before the partition. It signs its segment, and the node no longer has the reply. To keep every reply until its tally closes would take about 50 MB a node at 750 claims a second,
and a vote that is already a late one could not be signed again. A cutoff for each author would keep the shards, and changes every reader of the cutoff. Neither was built.

**Test.** `TestVoteAfterTheEvictionOfItsSegmentKeepsItsRationale` in `internal/node/eviction`, with the second case as an expected failure.
