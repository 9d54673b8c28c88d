# Ordering stops if only a liar has the certificate of a removal (open)

**Found by** seed 916118 of the cluster simulation. It has not run on real processes, and nothing is lost or paid wrongly.

**Symptom.** Of nine voters, two lie and one is down and lags by two epochs. A change removes both liars and an honest voter. The six running honest voters sign its checkpoint, which needs seven, so only a liar can complete the certificate.
The simulated operator sees that certificate and stops the removed honest voter 20 ms later. The lagging voter returns but never catches up, and no honest replica enters the new epoch.

**Cause.** The removed voter was still needed: if it keeps running in the same run, the lagging voter catches up within a second, signs, and ordering continues.

**What may differ in a real cluster.** An operator learns of the removal from a client that holds the certificate, and a client shows its epochs to each node when it connects. The simulation omits that, so the admin's next command may end the stall. That is untested.

**Options, neither built.** The command could return only after a quorum of the new voters reports the epoch. And the simulation could pass the operator's certificate to the replicas; that loosens its check unless a real cluster first shows the same.

**Test.** `TestRemovedVoterMayStopBeforeAnHonestReplicaHasTheEpoch` is expected to fail.
