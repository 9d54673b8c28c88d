# Every node exited at `accept-loss`

**Found by** a model tester of the archive (archive-11).

**Symptom.** `apply archived record 5: horizon is before the first certified time`, on every node, if the archive had no snapshot and the horizon preceded the first record.

**Cause.** A kept command repeated its checks, against state that no record holds.

**Fix.** A kept horizon or erasure takes effect without them, because its record proves that they passed. The checks of the other commands read only what records set.
It needs no rules version: where the old code did not exit, the state is the same. It costs nothing.

**Test.** `TestKeptHorizonMayPrecedeTheFirstRecord`.
