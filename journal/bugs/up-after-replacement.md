# `quorate up` never became ready after a replacement

**Found by** an independent model tester of the operator's tools.

**Symptom.** The command did not report a ready cluster while its directory held a replaced node.

**Cause.** It required every node, including one whose key was retired.

**Fix.** It verifies the epoch certificates in the node directories, skips retired nodes, and says how to start their replacements.

**Cost.** Without the replacement, the start takes `cold_start_wait` longer.

**Test.** `TestUpStartsAfterAReplacement` in `cmd/quorate`.
