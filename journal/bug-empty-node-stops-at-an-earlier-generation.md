# An empty node of a halted quorum stops at an earlier generation (open)

**Found by** an independent model tester of the restore fixes, on real processes.

**Symptom.** Under load all nodes are killed, f stay down, one returns without its current data, and the admin accepts the loss. This happens three times: with an empty disk, an old backup and an empty disk.
The third time, about 3 s after the second acceptance, the empty node stays at the log size of the first acceptance (50 records, its peers 134) for over 3 minutes.
`quorate admin accept-loss` reports `no quorum answered in time`. The tester saw it in 4 of 4 runs, one with 13 nodes, and also on 223ca2b.
The runbook promises that the nodes copy the records from whichever has the most. One run with 25 s of load after the second acceptance passed, and so did an idle variant.

**Cause.** Not established. A node keeps only the last acceptance, so blocks lead an empty node no further than the first accepted commit. It then needs a certified snapshot.
The tester suspects that the peers offer no usable one so soon after an acceptance.

**Workaround.** Start the absent nodes. If they are gone, stop the running nodes, copy `data/store` from the one with the most records to the others as the [runbook](../docs/runbooks.md) describes,
start them, and run `accept-loss` again if they stay halted. The copy repaired the tester's cluster. The tester's control, which starts the absent nodes instead of accepting any loss, passed.

**Fix left to try.** None was attempted. Log the snapshot that each halted peer offers, and whether `screenOffer` or `verifyOfferedNote` rejects it.
If the snapshot that `enterGeneration` saves has no stored certificate, let halted replicas certify it. Alternatively keep every acceptance, so that blocks lead through each generation.

**Test.** None yet. One seed in `internal/sim/clustersim` did not show it: after two accepted losses with all four replicas running, the empty replica of a bare quorum caught up by state transfer.
The real case has load, and f replicas are absent during each acceptance.
