# One faulty peer made a recovering node install every old snapshot

**Found by** an independent model tester of the guards against faulty replicas.

**Symptom.** An empty node took 37 state transfers and 64 s instead of one and 0.6 s. The time grew with the age of the cluster.

**Cause.** The first valid offer became the target, however old it was, and the faulty peer always offered first.

**Fix.** An offer is ignored if more than f peers reported a newer snapshot at the start of the transfer, and still do. One of them is honest, and offers it.

**Cost.** None is known. Until more than f honest peers have connected, an old snapshot can still be installed.

**Test.** `TestOutdatedOfferIsNoTransferTarget` in `internal/sim/clustersim`.
