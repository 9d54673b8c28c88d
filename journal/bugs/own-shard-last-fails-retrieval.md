# A rationale was reported unavailable when the node's own shard came last

**Found by** a developer: `TestRationalesOutliveAllVotersForWhichTheyWereCoded` failed in 26 of 180 runs on busy cores.

**Symptom.** After the committee had grown, a retrieval could fail with `replicas [] do not answer`, although every holder had its shard. Nothing was lost.

**Cause.** A set was decoded when the number of its missing shards became exactly 0. A set of an earlier, smaller code needs f+1 witnesses unless it includes
the node's own shard. When that shard followed those of the peers, the number fell from 1 to below 0.

**Fix.** The node's own shard also completes a set that it takes below the threshold.

**Test.** `TestOwnShardThatFollowsThoseOfPeersCompletesASetOfASmallerCommittee` in `internal/node/rationale`. The first test now passes 180 of 180 runs.
