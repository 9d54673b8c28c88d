# An interrupted `add-replica` could not be repeated

**Found by** an independent model tester of the operator's tools, with a kill at each fsync.

**Symptom.** The repetition failed with "is not a node directory" until the output directory was deleted.

**Cause.** The directory was written in place, and its existence means that the key is prepared.

**Fix.** It is written under another name and then renamed. `replace-replica` uses the same function.

**Test.** `TestCreateNodeAndGatewayReturnTheirNewKeys`.
