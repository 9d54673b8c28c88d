# An emptied node fetched void blocks from a halted peer

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two nodes with void records had missed two accepted losses. Each was emptied while the other ran, executed the void commits again, and halted, in 16 of 16 starts.

**Cause.** A node knows only the last acceptance, so nothing ended the blocks of the first generation at its accepted commit.

**Fix.** Until it has entered the current generation, a node takes certificates only from peers that have completed their cold start, unless a quorum is starting. All 16 starts then joined.

**Cost.** Such a node waits for the reports of a quorum before it copies blocks from a starting peer. A peer with void records that was cut off and never restarted still counts as running, and must be stopped first.

**Test.** `TestEmptyReplicaIgnoresTheVoidBlocksOfAHaltedPeer` in `internal/sim/clustersim`.

## While a quorum starts

**Open.** Found by another model tester, who read the fix.

**Symptom.** The empty node starts together with the intact quorum, beside a halted peer with void records. In 7 of 8 starts it executed the void commits and halted. No record is lost. Stop the peer, and empty the node again.

**Cause.** No peer has completed its cold start, so the node takes certificates from all of them.

**Attempt.** Without the exception for a starting quorum, the simulated node joins. But empty nodes of a halted quorum can then no longer copy its log:
`TestBackupOfAnEarlierGenerationRestoresEmptyDisks` and `TestHaltedQuorumCertifiesTheFirstSnapshotOfItsGeneration` fail.

**Fixes left to try.** Keeping every acceptance would end each generation's blocks at its accepted commit, but changes the store and the protocol.
A node with a conflict could withhold its blocks, but it may be the only holder of the records from which the generation starts.

**Test.** `TestEmptyReplicaIgnoresVoidBlocksWhileAQuorumStarts` in `internal/sim/clustersim`, expected to fail.

## Ready peers with void blocks

**Open.** The same tester met this in 4 of 38 runs of random operator steps.

An empty node catches up beside a node with void records, and its store is copied to all others before a second loss is accepted. A new empty node then halts in 7 or 8 of 8 starts, until the peers have pruned those blocks. No record is lost.
The inferred cause is that fetched rounds beyond the accepted commit stay in the store. A node that is more than one generation behind could use only a snapshot. That was not tried, and this case has no test of its own.
