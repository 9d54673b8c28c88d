# A partial halt blocked `accept-loss`

**Found by** an independent model tester of the restore fixes.

**Symptom.** Of four nodes, one was dead, one was restored and a third restarted. The last two halted and advised `accept-loss`, which timed out. The previous release continued by itself.

**Cause.** The cold start needed a quorum of unrestored disks, so a dead node counted like a restored one. The node that kept running did not halt, so no quorum could endorse an acceptance. An `accept-loss` that was interrupted after more than f endorsements was blocked in the same way if the absent nodes then appeared.

**Fix.** The cold start also ends if at most f of the reporting nodes were restored. Any certificate shares f+1 signers with the reporting quorum. While Byzantine and restored replicas together are at most f, one of those signers is honest and has its disk. That is the assumption under which a running committee admits restored nodes. A [peer of an earlier release](bug-restored-peer-of-an-earlier-release.md) cannot report a restore, and so counts as restored for this rule.

With more restored disks the nodes still halt, and say so in their reports, as endorsers do. A running node halts for as long as every quorum includes such a peer, and can then endorse.

**Cost.** With exactly f restored disks in a bare quorum, one further liar exceeds the fault budget, and can hide a record that only it and absent nodes hold. The stricter rule halted in that case after a full stop, but not in a running committee.

**Tests.** `TestQuorumWithFRestoredDisksContinues`, `TestRunningReplicaHaltsAndResumesWithItsRestoredPeers` and `TestInterruptedAcceptanceHaltsAQuorumForItsRepetition` in `internal/sim/clustersim`.
