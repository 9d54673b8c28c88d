# An erasure stalls between two versions of a segment

**Found by** a lead of an independent model tester, and reproduced in a test of the package.

**Symptom.** One holder rewrites a segment, and then neither version has f+1 holders. The erasure stays pending on the others, which keep their shards.
The other replies stay readable from the rewritten shard, but are not replicated further.

**Cause.** Only f+1 reachable honest voters had a shard, because the rest were down, denied theirs or had never received one.

**Fix.** A holder replaces its original shard only once 2f+1 voters have shown one of either version. The voters without a shard store the rewritten one first.
A change of the voters does not remove the holders of such a rewritten shard.

**Cost.** One further read of the shards for each erased segment.

**Test.** `TestErasureBeginsWithTheVotersThatLackTheirShards`.

## After a shrink

A tester of that fix found that 2f+1 is too few after 7 voters have shrunk to 4, and for the high-rate code of format 3. With one lost disk the erasure stalled, the swap of the lost node was refused, and a second loss left 42 of 105 other rationales.
A rewrite now needs f more holders than the segment's own number of data shards. Until then the original stays whole, and the erasure does not block a change of the voters. `TestErasureAfterAShrinkWaitsWithTheOriginalIntact` shows it.

## A holder is lost during the erasure

It still happened if an honest voter lacked its shard, and holders that had shown theirs lost or denied them during the erasure. The others could not trust the rewrite of a single holder.

Under rules version 6 each shard has the digest of the segment's [tags](../reply-tags.md), from its author. A holder takes a single peer's rewrite if that has those tags and the reply of each one that is not erased, and drops everything else in it.
The honest holders of the original thus arrive at one version, from which the rest rebuild theirs. `TestErasureOfATaggedSegmentOutlastsADiskThatIsLostDuringIt` shows it.

## Open

An older segment has no tags, and `TestErasureOutlastsADiskThatIsLostDuringIt` is expected to fail. That stall ends when those holders answer again, or when eviction or retention passes the segment.
