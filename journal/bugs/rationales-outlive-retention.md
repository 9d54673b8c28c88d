# Rationales could outlive the retention horizon

**Found by** a model's review of the design.

**Symptom.** With one node's clock a year ahead, every node kept that node's rationales after the horizon had passed them. A shard file whose removal failed once also stayed.

**Cause.** Retention compares a segment's number with certified time, but the number was at least its author's wall clock. A failed deletion was only logged.

**Fix.** A number is at most 10 s after the ledger's time. A failed deletion is retried every 30 s. Segments that are already numbered in the future stay until a horizon
passes their numbers, as do those of a Byzantine author, which could keep its replies anyway.

**Cost.** None.

**Tests.** `TestRetentionDropsTheRepliesOfAnAuthorWhoseClockIsAhead` and `TestRetentionRetriesAFailedDeletion`.
