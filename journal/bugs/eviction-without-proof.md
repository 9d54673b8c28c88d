# Nodes evicted claims that no bucket had

**Found by** the review, and shown by the tester of its leads (leads-1, leads-2).

**Symptom.** After `set-archive NEW --abandon-current`, all nodes evicted while the new bucket was empty. After two nodes had given up a gap, its only holders evicted 594 of 921 claims.

**Cause.** A report named no buckets, and covered gaps that nobody had read.

**Fix.** See [the design](../archive-watermarks.md#eviction). It also protects the sole holder of [entries below a lost one](lost-entry-stops-backfill.md) (KB4), whose claims the archiver now takes from that one node.

**Cost.** Nodes of `61b2c117` and later ones ignore each other's reports, so eviction can pause during the upgrade.

**Tests.** `TestReportsOnDroppedBucketsAllowNoEviction`, `TestHolderKeepsTheClaimsThatItsPeersHavePassedWithoutReading` and `TestNodeVouchesForNoRecordThatItLacks`.
