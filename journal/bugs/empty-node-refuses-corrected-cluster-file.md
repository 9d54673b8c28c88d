# An empty node refused the corrected cluster.json

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node asked for a peer's `cluster.json`, and then for the wrong one again.

**Cause.** `identity.json` binds the data directory to the genesis digest before any peer is contacted.

**Fix.** A node that exits with no row in its store removes that binding.

**Cost.** None. After SIGKILL the binding remains until the next exit, or until the empty data directory is deleted.

**Test.** `TestEmptyNodeAcceptsACorrectedClusterFile` in `cmd/quorate`.
