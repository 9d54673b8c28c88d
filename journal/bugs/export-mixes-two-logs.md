# The pages of an export came from both sides of an accepted loss

**Found by** a lead of the independent model testers, which a developer model reproduced.

**Symptom.** After a restore, `accept-loss` and 140 new decisions, the cursor of an earlier first page got `200`. The export thus began with void records, which only a later `verify` would show.

**Cause.** Unlike those of the feed and the queue, the cursor held only indexes. A review of the other reads found one more gap, which only a unit test has shown: a reply that was verified before the loss could refill the record cache after it, and three readers of that cache ignored the generation.

**Fix.** The cursor holds the root of the log at the end of the export, and another log answers `400 invalid_cursor`. Every reader of the cache checks the generation.

An independent model tester then showed that a loss in a committee whose pages were finished still got `200`, and that the mixed file passed `verify --complete`. The cursor now also holds the end of each finished committee, and that case gets `400`.

**Cost.** One more record is fetched for each committee of an export. In a cluster that has accepted a loss, an export that an earlier release began must be started again.

**Test.** `TestExportCursorIsValidOnlyInItsOwnLog`, `TestExportCursorCoversFinishedCommittees` and `TestCachedRecordOfAnotherGenerationIsNotReturned` in `client`.
