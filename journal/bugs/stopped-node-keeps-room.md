# A stopped node's last report of room kept admitting claims

**Found by** an independent model tester of the guards against faulty replicas.

**Symptom.** With one node stopped and another on a small endpoint, 252 of 300 claims expired and went to adjusters, and none got `429`.

**Cause.** The stopped node's limit stood in for that of the slowest running node.

**Fix.** Under rules version 4, a replica that a quorum reports as unreachable has no room.

**Cost.** More claims wait or get `429` while nodes are down, as documented.

**Test.** `TestCapacityOfAnUnreachableReplicaDoesNotCount` in `internal/core/ledger`.
