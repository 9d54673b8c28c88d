# A node that restarted often never pruned

**Found by** a model's reading of the code.

**Symptom.** A replica that restarted before its fifth snapshot kept every snapshot and block, and never applied the retention horizon. An idle node takes about 40 minutes for that many.

**Cause.** The list of retained snapshots was only in memory, and pruning starts when it has more than four entries.

**Fix.** The list is a row of the store.

**Cost.** One row of about 100 bytes with each snapshot.

**Test.** `TestPruningCountsTheSnapshotsOfEarlierProcesses`.
