# A partial halt blocked `accept-loss`

**Found by** an independent model tester of the restore fixes.

**Symptom.** Of four nodes, one was dead, one was restored and a third restarted. The last two halted and advised `accept-loss`, which timed out. The previous release continued by itself.

**Cause.** The cold start needed a quorum of unrestored disks, so a dead node counted like a restored one. The node that kept running did not halt, so no quorum could endorse an acceptance. An `accept-loss` that was interrupted after more than f endorsements was blocked in the same way if the absent nodes then appeared.

**Fix.** Halted nodes say so in their reports, as endorsers do. A running node halts for as long as every quorum includes such a peer, and can then endorse.

**Undone.** A first version also ended the cold start if at most f of a quorum's disks were restored. One further restore that no node detected then gave a conflicting certificate, which a model tester showed with an [earlier release](restored-peer-of-an-earlier-release.md) and a [volume snapshot](volume-snapshot-counts-as-intact.md). A snapshot of a whole machine is never detectable, so the rule was removed.

**Cost.** If dead and restored nodes together exceed f, and at most f kept running, the cluster halts until more nodes start or the admin accepts a loss.

**Tests.** `TestBareQuorumWithARestoredDiskHaltsUntilAnotherReplicaStarts`, `TestRunningReplicaHaltsAndResumesWithItsRestoredPeers` and `TestInterruptedAcceptanceHaltsAQuorumForItsRepetition` in `internal/sim/clustersim`.
