# Three steps took the restore of an idle cluster for an ordinary start

**Found by** a model tester of the operator's tools.

**Cause.** If the archived snapshot covers all records, the restored nodes lack no record and start without a loss acceptance. Three steps took that acceptance for the sign of a restore.

| Symptom | Fix |
|---|---|
| A marked rehearsal certified in the original's generation with the real keys, and could never own a bucket. | Its cold start ends only in a generation that a rehearsal has accepted, whatever its disks and peers say. |
| `set-archive` left the claims after a data backup in one unversioned bucket, without `--allow-single-copy`. | Each node reports whether its audit log has a gap, and the command needs more than f without one. |
| An undecided attempt outlived its text. The resubmission aborted as expired, and the next attempt was paid only after two minutes. | Under rules version 6, a lost text of an undecided attempt counts as an absent party of the cold start. If more than f nodes lack one, the acceptance has `discards_attempts`. |

An acceptance for every restore was rejected: it would not have discarded the attempt, and nodes that fetch the restored state from a peer would not know of the restore.
Discarding at every acceptance was rejected, because it would drop claims and ballots that the nodes still have.

**Cost.** Such a restore with an undecided claim needs `accept-loss`. `set-archive` asks for the flag while all but f nodes are fetching entries. A node of version 5 reports no gap.

**Tests.** `TestRehearsalOfAnIdleClusterNeedsItsOwnGeneration`, `TestSetArchiveLeavesNoSingleCopyOfTheClaimsAfterABackup` and `TestRestoreDiscardsAnUndecidedAttemptWhoseClaimIsLost`.
