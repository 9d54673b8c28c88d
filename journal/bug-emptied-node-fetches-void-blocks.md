# An emptied node fetched void blocks from a halted peer

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two nodes with void records had missed two accepted losses. Each was emptied while the other ran, executed the void commits again, and halted, in 16 of 16 starts.

**Cause.** A node knows only the last acceptance, so nothing ended the blocks of the first generation at its accepted commit.

**Fix.** Until it has entered the current generation, a node takes certificates only from peers that have completed their cold start, unless a quorum is starting. All 16 starts then joined.

**Cost.** Such a node waits for the reports of a quorum before it copies blocks from a starting peer. A peer with void records that was cut off and never restarted still counts as running, and must be stopped first.

**Test.** `TestEmptyReplicaIgnoresTheVoidBlocksOfAHaltedPeer` in `internal/sim/clustersim`.
