# Crashes after two accepted losses left an empty node behind

**Found by** an independent model tester of the operator's tools.

**Symptom.** With f nodes absent, two acceptances were each followed at once by a crash of all nodes. A node that then lost its disk never caught up, and `accept-loss` timed out.

**Cause.** An empty node [needs a certified snapshot](empty-node-stops-at-an-earlier-generation.md) of the last generation but one, and halted nodes certified none.

**Fix.** Nodes that only await absent parties certify their log if its generation has no certified snapshot. The argument is that for [an uncertified epoch record](uncertified-epoch-blocks-accept-loss.md): they have ordered no commit since their start.

**Cost.** None.

**Test.** `TestHaltedQuorumCertifiesTheFirstSnapshotOfItsGeneration` in `internal/sim/clustersim`.
