# A promotion and a later removal left duplicate shards

**Found by** an independent model tester of membership changes (membership-8).

**Symptom.** 13 voters held 10 distinct shards, and 6 lost disks left 0 of 65 rationales.

**Cause.** A promoted voter kept its duplicate when other shards lost their holders.

**Fix.** It moves to such a shard. See [the design](../shards-at-voter-changes.md).

**Cost.** It reads its store once, and keeps both shards until they are evicted or dropped.

**Test.** `TestVotersThatDuplicateShardsMoveToThoseOfRemovedVoters` and `TestShardFromBeforeAMoveIsUsable`.
