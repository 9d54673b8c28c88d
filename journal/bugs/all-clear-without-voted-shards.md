# The all-clear did not depend on the shards that votes require

**Found by** an independent model tester of the operator's tools. The pending shards and the vocabularies were leads from reading the code.

**Symptom.** After a restore, the runbook's repair made lost rationales readable again. Every node gave the all-clear, although two lacked
their shards. Two lost disks of seven then left 7 of 70 rationales.

**Cause.** Only the peers' lists caused a rebuild. A node that had found a segment unrecoverable relied on a peer listing it again, but an added file
sorts before the list's cursor. The survey of the votes knew that the shards were missing, and only counted them. The all-clear also ignored the
pending shards of up to f authors, and vocabularies, which no vote names.

**Fix.** The survey now stores each shard that its downloads yield, and its result is the all-clear: no required shard is missing unless nobody can
rebuild it. That replaces the separate queue of corrupt shards. Each process derives the required segments from all votes anew. A shard names
its vocabulary's segment, which is required with it. A cursor names the instance of the index, so a rebuilt index is listed again from its start.

**Cost.** A start reads the archive's votes once more, and the index has one more row for each segment. A shard with a vocabulary grows by 9 bytes. Corrupt shards are rebuilt one
batch at a time instead of 20. Each peer's list is read once more after the upgrade. A Byzantine author that exceeds its quota, or disperses a segment
partly and then answers no read, keeps the progress below 1 until it is replaced; the log names it.

**Tests.** `TestShardsAreRebuiltAfterAPeerAddsAnOlderFile`, `TestPendingShardOfOneAuthorWithholdsTheAllClear` and `TestAllClearCoversTheVocabulariesOfVotedSegments`.

**The estimate.** The progress read 0.99 whenever a check was unfinished and at most f peers had listed a missing shard: with an empty disk before the first lists, and while the votes were still being fetched.
The smaller of the shares of stored shards and compared votes was tried first, and read 0 for 6 s of a rebuild of 10 s. It is now their mean. The periodic scrub also lost its limit of 8 MiB/s, which allowed only 725 GB in 24 hours.
The tests are in `internal/node/rationale/progress_test.go`.
