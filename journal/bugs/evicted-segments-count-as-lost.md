# A node counted evicted segments as lost, and waited for lost entries for ever

**Symptom.** With eviction, a restarted or promoted node reported up to 401 lost segments, which pages. An audit log entry without an intact copy kept every node's redundancy unverified,
which blocks a change of the voters, and kept every later erasure pending.

**Cause.** Each node evicts by itself, so one that lags still requires segments that its peers have deleted. The shard scan and the eraser waited for every gap of the audit log to close.

**Fix.** A holder sends its cutoff with its shards. A segment below the cutoff of more than f holders is not counted.
A gap is permanent once the back-fill has made no progress for `eviction_delay`. That one timer replaces the two of the eviction, and the scan and the eraser use it too.
After the loss of all disks, `quorate_pending_erasures` therefore falls after `eviction_delay`. A shorter wait would give up the entries of a surviving node that starts late.

**Limit.** The scrub of the audit log starts no further pass while a gap remains, and `quorate_archive_incomplete` stays 1.

**Tests.** `TestSegmentThatThePeersHaveEvictedIsNotLost`, `TestEntryWithoutAnIntactCopyBlocksNeitherRedundancyNorErasures` and `TestErasuresAndLegalHoldsSurviveARestore`.
