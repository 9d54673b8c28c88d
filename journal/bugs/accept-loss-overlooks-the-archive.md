# `accept-loss` kept no record beside a full archive

**Found by** a model tester of the archive (archive-16, archive-17).

**Symptom.** Empty nodes accepted the loss of 50 paid claims without a flag, after a second loss before `take-over`, or while the bucket's directory was unmounted.

**Cause.** The nodes compared only the current generation, and took "not found" for an empty bucket.

**Fix and cost.** See [the design](../restore-buckets.md). The refusal alone led nowhere: `restore` called the archive stale once a node knew the later generation, and a node
offered no staged record of an earlier one. Both now work up to the accepted log.

**Tests.** `TestAcceptLossTakesNoAbsentOrEmptyDirectoryForAnEmptyArchive`, `TestSecondLossBeforeTheTakeoverKeepsTheArchivedRecords` and `TestArchivedRecordsOutliveAGenerationThatBeganAtALaterCommit`.
