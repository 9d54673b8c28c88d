# A node kept the `witness.json` of an earlier cluster

**Found by** an independent model tester of the restore fixes, as a lead.

**Symptom.** After a second `init`, a node directory that reuses its key still holds the old file. By the code, the node ignored its checkpoint, counted as restored, and saved no checkpoint until the new log was longer than the old one.

**Cause.** Nothing compared the file's origin with `cluster.json`.

**Fix.** The node refuses to start, and names both committees and the files to move. It does not overwrite the file, because `cluster.json` may be the wrong one. This costs nothing.

**Test.** `TestTrustedCheckpointOfAnotherClusterIsRefused` in `internal/node`.
