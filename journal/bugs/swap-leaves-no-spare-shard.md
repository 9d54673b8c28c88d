# A swap left no spare shard

**Found by** an independent model tester of membership changes (membership-5).

**Symptom.** Two of 7 voters were stopped and two others swapped. One lost disk then left 20 of 50 rationales.

**Cause.** f+1 holders sufficed, their reports omitted recent votes, and new voters left recent segments to authors that never send them.

**Fix.** 2f+1 voters verify their shards on request, and new voters rebuild at once. See [the design](../shards-at-voter-changes.md).

**Cost.** Such a swap is refused until the stopped voters run or are the ones removed.

**Test.** `TestProposedSwapIsRefusedOnceItWouldLeaveNoSpareShard`, `TestVerificationCoversTheNewestVotes` and `TestPromotedVoterRebuildsTheNewestSegmentsAtOnce`.
