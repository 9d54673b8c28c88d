# A gateway was ready while no claim could commit

**Found by** an independent model tester of the gateway.

**Symptom.** With one of four nodes cut from its peers and the model of another down, `/readyz` stayed `200`, and 9 of 10 claims aborted.

**Cause.** The checks of the models and of ordering each tolerated f faults by themselves.

**Fix.** The model of a node that completes no rounds does not count while a quorum of the others does complete them. If no such quorum responds, the gateway is not ready, and submissions wait as in any partition.

**Cost.** None.

**Test.** `TestModelOfAnIsolatedNodeDoesNotCount` in `client`.
