# A promotion during an erasure lost the rationales of other claims

**Found by** an independent model tester of membership changes (membership-6).

**Symptom.** The erasure never ended, and after later swaps 17 of 24 other rationales remained.

**Cause.** Two holders had each version of a segment, and the new f required three.

**Fix.** A voter with a pending erasure is not verified. A holder also trusts the root of its own shard, so an erasure that is already in this state ends. See [the design](../shards-at-voter-changes.md).

**Cost.** A change waits for pending erasures.

**Test.** `TestOnlyStalledErasuresLetAVoterVerifyItsShards`, `TestErasureContinuesAfterAPromotionRaisesTheFaultLimit` and `TestVerificationNamesTheHoldersOfAnUnreplicatedRewrite`.
