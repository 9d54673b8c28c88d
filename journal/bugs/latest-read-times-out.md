# `/latest` could fail for good behind many later records

**Found by** an independent tester of the limits, a model, as a lead: 30,000 finalizations took 2.4 s.

**Symptom.** The read visits every record after the newest commit, within one timeout of 8 s. It also kept each finalization in memory.

**Cause.** The timeout of its first step also bounded the walk, whose deadline grows with each verified page.

**Fix.** The walk has the growing deadline, as that of `/history` does, and keeps one finalization.

**Cost.** None. The time still grows with those records.

**Test.** `TestLatestReadContinuesThroughManyLaterRecords`.
