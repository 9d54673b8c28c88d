# A node that was cut off advised a restore

**Found by** an independent model tester of the core.

**Symptom.** Four nodes were cut off from their peers but not from a gateway, which restarted. They reported a halt until the partition healed, and their message named only the restore and `accept-loss`. No record was at risk.

**Cause.** A new connection shows the gateway's checkpoint. The nodes then know that they lack certified records, and cannot tell a partition from peers that have lost them.

**Fix.** The halt stays, because it is true in both cases. The message and the runbook first say to check the connections to the peers.

**Cost.** Such a partition still raises the alert for a halted node.

**Test.** `TestOwnPauseIsNoStallOfTheLog` checks the advice.

## Version 5

The node can tell more than that. If a quorum of peers is unreachable, all signers of the checkpoint may be among them, so the missing records show no loss. It now halts only while it reaches at least f peers, of which one must have signed.
It still signs no checkpoint meanwhile, and `/readyz` reports that it has had no commit. `accept-loss` needs nine halted nodes, which reach each other.

`TestPartitionedReplicaDoesNotHaltOnTheCheckpointOfAGateway` covers it. `TestVoteOfAVoidLogIsNotEvidence` had required the halt of its cut-off survivor, and now requires its absence.
