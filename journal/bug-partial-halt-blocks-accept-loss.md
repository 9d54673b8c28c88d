# A partial halt blocks `accept-loss`

**Open.** **Found by** an independent model tester of the restore fixes.

**Symptom.** Of four nodes, one was dead, one was restored and a third restarted. The last two halted and advised `accept-loss`, which timed out. After a stop and start of all nodes it succeeded, and no decision was lost.

**Cause.** The starting nodes see neither a quorum of unrestored disks nor more than f running peers. The node that kept running does not halt, so no quorum can endorse an acceptance.

**Mitigation.** Both messages and the runbook name the stop and start of all nodes. The cause remains in the code.

**Fixes left to try.** Let a running node halt, and so endorse, when too many of its peers have halted for a quorum to remain.

**Test.** `TestRestartWithOneDeadAndOneRestoredReplicaLeavesAQuorumReadyOrHalted` in `internal/sim/clustersim`, expected to fail.
