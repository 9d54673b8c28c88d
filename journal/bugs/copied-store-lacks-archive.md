# The runbook's store copy discarded claims and votes

**Found by** an independent model tester of the operator's tools.

**Symptom.** During a restore, an empty node reached the log size of its source. The operator copied its store over all others, as the runbook allowed. Audits of kept claims then answered `503`.

**Cause.** A halted node completed its state transfer, but fetched the archive only once it was ready.

**Fix.** A halted node fetches the archive too. It follows only the hash chain, because more than f of its peers may hold void entries. A large archive takes time, so the node logs the end of the fetch. The runbook awaits that line, and keeps the other stores until the all-clear.

**Cost.** None.

**Test.** `TestHaltedReplicaFetchesTheArchive` in `internal/sim/clustersim`.
