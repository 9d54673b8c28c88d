# Payments preceded records whose tiles were deleted during a backlog

**Found by** a model tester of the operator's tools.

**Symptom.** Tiles of a backlog were deleted from outside before a checkpoint covered them. A restarted archiver published the checkpoint, and the feed showed their payments until the scrub had written them again.

**Cause.** The archiver took `upload.json` as proof that the tiles exist.

**Fix.** An archiver that resumes from that cursor looks each tile up, and uploads the missing ones. It keeps that progress in memory, so a failure repeats at most 8,192 records.

**Cost.** Two lookups for every 256 records of the resumed part. A tile that is deleted after its lookup still awaits the scrub, as one that is deleted after the checkpoint does.
A second tester showed that while checkpoint writes failed, and the scrub took up to 2 s. No lookup can exclude a later deletion, and a new pass after each failure would keep a long backlog from ending on a bucket that fails now and then.

**Test.** `TestABacklogOfRecordsUploadsAgainTheDeletedTilesThatItsCursorCovers`.
