# A longer void log replaced the valid records of a running node

**Found by** an independent model tester of the operator's tools, once in random operator steps.

**Symptom.** A quorum was restored from backups that ended in void records. `accept-loss --keep-void-records` kept that log, and dropped valid records of a later generation that a running node held.

**Cause.** The check for a node that holds more compared only commit indexes and sizes, which a void log can exceed.

**Fix.** Every node reports the generation of its log. A draft with void records fails if a running node has more records that are proved to be valid, and the error names that node.

**Cost.** To keep the void log anyway, the operator must stop that node.

**Test.** `TestLongerVoidLogIsNotAcceptedWhileANodeHoldsValidRecords` in `internal/cli/admin`.

## Valid records without a proof

**Found by** an independent model tester of that fix.

**Symptom.** After two accepted losses, a quorum restored a void log of generation 0. One node ran with a backup of generation 1, one record
shorter than the second accepted log. `--keep-void-records` named no node, and a claim that both losses had kept answered 404.

**Cause.** The check used the records that are proved to be valid, a lower bound, for the log that it would discard. That bound is 0 for
a log that lacks any record of the last accepted one.

**Fix.** Every record of such a log now counts as possibly valid. A draft with void records fails if that log has another root and more records
than the draft has proved. That also covers an unfinished state transfer and a node that reports no generation. Any draft fails on a different log
of a generation that the client does not know. The error gives both generations, and the runbook says which log to choose and keeps the other.
Comparing generations alone would miss the kept side of a fork, and an older log that `--keep-void-records` has revived.

**Cost.** The command has no proof that one such log is a prefix of another, so it also refuses a harmless older backup, whose store the operator must replace.
A faulty node can cause the refusal until the operator stops it. A stopped node is not compared.

**Test.** `TestDraftDoesNotReplaceRecordsThatMayBeValid` in `client`.
