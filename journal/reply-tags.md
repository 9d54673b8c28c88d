# Erasing replies that no vote names

**Problem.** An erasure found replies through their votes. A crash, a canceled ballot or a repeated dispersal leaves a reply without one, which stayed until eviction or retention.

| Option | Result |
|---|---|
| Erase every reply that no vote names | A node with a gap in its audit log would destroy voted ones. |
| Keep uncounted votes in the audit log | Misses a crash and a canceled dispersal, which leave no vote. |
| The author logs each reply and asks the holders to erase it | Costs an fsync before each dispersal, and fails with the author's disk. |
| Encrypt each reply under the digest in its vote | Replies would have to be compressed one by one, and no earlier reader could open a segment. |
| Tag each reply inside its segment | Every node downloads all segments from the history's open time, which lasts days for a claim in the review queue. |
| Also copy a prefix of each tag to the shards | Chosen. A holder finds the segments in its own index. |

**Design.** Under rules version 6 a segment lists, outside its compressed body, the history, the subject and the digest of each reply. Earlier readers skip that list.

- Only the list, which the root covers, causes a removal. It leaves the same tombstone as the vote, so an equal reply on another history survives both.
- An erasure scans the index from the history's first admission to an hour after its last record. The index keeps the history's hash, and compares every later shard with it, so a delivery after a partition or a repair is covered.
- A segment that cannot be read is tried again, with one failure for each author in 30 s. It keeps no erasure pending, because a faulty author could then block its own removal.

**Cost.** By count, a reply adds 80 bytes to its segment, and 4 to each shard and index row, and a shard has a further 36. That is 1.5% of the shards of a 20 KB reply, and 4% if it has a segment to itself.

**Limits.** If at most f holders have received a segment, they keep their shards and log that. Those cannot rebuild it, and its author may still be counting them for other replies.
A holder whose index is rebuilt after corruption forgets the earlier erasures, which matters only for a segment that arrives later still.

**Tests.** `erasure_tags_test.go` in `internal/node/rationale`, and `TestErasureRemovesAReplyWhoseVoteWasNotCounted` on nodes. The latter replaces an expected failure of the ledger, which still cannot locate such a reply.
