# A restored node signed a second block in an open round

**Found by** an independent model tester of recovery.

**Symptom.** With one of four nodes down and another restored from a backup, a round never completed, also after restarts.

**Cause.** One peer held the lost block only in memory, and its recovery report named only stored blocks. The restored node signed another block, and the
two split the acknowledgements of a bare quorum.

**Fix.** The report names the highest block that the peer holds, stored or not. The restored node then fetches that block instead of signing.

**Cost.** If the only holder crashes between its report and the fetch, the restored node skips that round. A bare quorum then needs that node's restart.
Storing each reported block would close this, but would let a faulty author write blocks that its budget does not cover.

**Test.** `TestRestoredReplicaSignsNoSecondBlockInAnOpenRound` in `internal/sim/clustersim`.
