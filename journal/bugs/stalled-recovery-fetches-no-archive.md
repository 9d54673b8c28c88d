# A node that recovered without a quorum fetched no archive

**Found by** a model developer, in 1 of 28 runs of random operator steps.

**Symptom.** Two of four nodes had void backups. The two empty ones installed a snapshot, entered the current generation, and stayed `recovering`. The operator copied one of their stores to all nodes, and an earlier claim's audit then answered 503.

**Cause.** Only ready and [halted](copied-store-lacks-archive.md) nodes fetched the archive, so the runbook's wait for `fetched the archive` could not end.

**Fix.** A node that is not ready also fetches it once it has executed no commit for 5 s, unless it downloads a snapshot.

**Cost.** On a slow link, the archive competes with the blocks until the next commit.

**Test.** `TestRecoveringReplicaWithoutAQuorumFetchesTheArchive` in `internal/sim/clustersim`.
