# One rewritten shard stopped eviction for good

**Found by** the tester with a faulty replica (faulty-6).

**Symptom.** Every honest node stopped with "lacks the rationale of replica 6: the nodes have it".

**Cause.** A read of one reply accepted a single rewritten shard, and the archiver's read of whole segments did not.

**Fix.** `RetrieveSegments` returns a random one of the rewritten shards, which proves no absence. The archiver checks each reply's digest.

**Test.** `TestSegmentsForTheArchiveIncludeARewrittenShardThatAReadAccepts`.
