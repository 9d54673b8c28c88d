# One record stopped the eviction of all later ones

**Found by** earlier runs (KB31, KB52), and by the tester of the archive (archive-10).

**Symptom.** A queued commit that lacked a dead replica's ballot kept every later claim on the disks. So did a copy that lacked what the nodes had regained.

**Cause.** A late voter needed the claim on its own disk. The archiver did not know which record blocked the nodes, and its scrub needs days for a long log.

**Fix and cost.** See [the design](../archive-watermarks.md#what-stops-it). The 7 minutes of KB52 were not reproduced; an owed ballot now stops eviction only while a payment waits for it.

**Tests.** `TestBallotOnAQueuedCommitMayFollowItsEviction` and `TestArchiverRepairsTheRecordThatBlocksEvictionAheadOfItsScrubs`.
