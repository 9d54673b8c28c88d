# A node kept compressing with a lost vocabulary

**Found by** an independent model tester of the operator's tools.

**Symptom.** Nine of 13 nodes were restored while four kept running. After the all-clear, 20 new claims lacked all 80 rationales of those four.

**Cause.** An author used its vocabulary for 4,096 segments or 6 hours, and never checked that the holders still had it.

**Fix.** Each acknowledgement says whether the holder lacks its shard of the vocabulary. Once more than f do, the author drops the vocabulary and disperses the replies again. A completed dispersal, and an early locator, thus have f+1 holders of both segments.

**Cost.** Two index reads and one `stat` for each stored group of shards. One lagging holder and f liars can make an author go without a vocabulary until its next renewal, and repeat the dispersals in flight once. A holder of an earlier release never reports the lack.

**Test.** `TestNewRepliesDoNotDependOnALostDictionary` in `internal/node/rationale`.
