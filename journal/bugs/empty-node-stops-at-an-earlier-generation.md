# An empty node of a halted quorum stopped at an earlier generation

**Found by** an independent model tester of the restore fixes, on real processes.

**Symptom.** Under load all nodes were killed, f stayed down, one returned without its current data, and the admin accepted the loss.
The third time, about 3 s after the second acceptance, the empty node stayed at the log size of the first acceptance, and `accept-loss` timed out.

**Cause.** A node keeps only the last acceptance, so blocks lead an empty node no further than the first accepted commit. It then needs a certified snapshot.
A trace of the simulation showed that the peers had the generation's snapshot but not its certificate, which only the next snapshot would have synced. Halted peers cannot certify it again.

**Fix.** The executor syncs the first snapshot certificate of each generation before it publishes any further state.

**Cost.** One sync of the store for each accepted loss.

**Later change.** [A crash before that certificate](crash-at-two-acceptances.md) had the same effect, so halted peers now certify the snapshot.

**Test.** `TestEmptyReplicaOfAHaltedQuorumCopiesEveryGeneration` in `internal/sim/clustersim`.
