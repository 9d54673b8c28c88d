# A longer void log replaced the valid records of a running node

**Found by** an independent model tester of the operator's tools, once in random operator steps.

**Symptom.** A quorum was restored from backups that ended in void records. `accept-loss --keep-void-records` kept that log, and dropped valid records of a later generation that a running node held.

**Cause.** The check for a node that holds more compared only commit indexes and sizes, which a void log can exceed.

**Fix.** Every node reports the generation of its log. A draft with void records fails if a running node has more records that are proved to be valid, and the error names that node.

**Cost.** To keep the void log anyway, the operator must stop that node.

**Test.** `TestLongerVoidLogIsNotAcceptedWhileANodeHoldsValidRecords` in `internal/cli/admin`.
