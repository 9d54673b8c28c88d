# Four silent nodes could exhaust the timeout of a batch

**Found by** the tester with a faulty replica, as a lead from reading.

**Symptom.** By the code, an archiver's batch would ask an honest node only after 2 + 4 + 8 + 16 s, beyond its timeout of 20 s.

**Cause.** The hedge delay doubled with each outstanding call, although f silent nodes show no congestion.

**Fix.** It doubles only once f+1 nodes were overdue.

**Cost.** At the onset of congestion, a batch can ask five nodes within 8 s instead of three. That was not measured.

**Test.** `TestSilentNodesCannotLengthenTheHedgeDelayOfABatch` in `client`.
