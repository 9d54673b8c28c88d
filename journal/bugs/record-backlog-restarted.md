# The archiver's catch-up restarted at every failure

**Found by** a tester of limits.

**Symptom.** An archiver returned 70,000 records behind, to a bucket that was 200 ms away and unreachable for 1.5 s in every 8 s. No payment appeared in 80 s.

**Cause.** One step uploaded every tile since the archived checkpoint, and the next step repeated all of them. The evidence cursors also discarded a step's progress after any failure, and fell to one pack at a time.

**Fix.** Nodes keep only their newest checkpoint, so the archiver stores `upload.json` after every 8,192 records. It names the log's root and the checkpoint from which it counts, so that a fork or a restored bucket does not inherit it.
The evidence cursors store each finished prefix, and a quick failure leaves their window as it is. The first payment now appears after 14 s, in one run.

**Limit.** Payments still wait for the whole backlog of records.

**Tests.** `TestABacklogOfRecordsResumesAfterARestartUnlessTheLogOrTheCheckpointDiffers` and `TestACursorStopsAtTheFirstFailedPackOrOpenTally` in `internal/archive/archiver`.
