# One faulty peer could start a state transfer on a ready node

**Found by** a model's review of the design, and shown on real processes by an independent model tester.

**Symptom.** After each outage of 3 s, an honest node made a needless state transfer and lost its readiness.

**Cause.** While rounds were stalled, one peer's report that it had pruned them was enough.

**Fix.** A ready node needs that report from more than f peers. If fewer have pruned, an honest peer still serves the rounds.

**Cost.** A ready node that is behind and reaches at most f peers waits for a further one.

**Test.** `TestOnePeerStartsNoTransferOnAReadyReplica` in `internal/sim/clustersim`.
