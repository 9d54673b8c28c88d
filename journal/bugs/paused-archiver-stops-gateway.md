# A paused archiver stopped the gateway whose directory it shares

**Found by** an independent model tester of the clients, after thousands of random pauses.

**Symptom.** If an archiver or a Go client was paused while it saved a checkpoint in the gateway's directory, that gateway answered `503` until it continued. No answer was wrong.

**Cause.** The save was a compare-and-swap under a file lock, from the fix of [shared-directory-loses-checkpoint](shared-directory-loses-checkpoint.md).

**Fix.** A writer stages its file, deletes the staged files of all others, looks for an unseen checkpoint, and renames its file. Of two writers, the later one thus sees the other's checkpoint, or fails the other's rename, which then starts again.
That needs no timeout, and the names of the checkpoints are unchanged.

**Cost.** A save takes one more rename and listing, and a collision repeats its fsync. Programs of earlier releases still lock the directory, so until they are upgraded, a pause on either side blocks the other.

**Tests.** `TestPausedWriterOfACheckpointBlocksNoOther` and `TestOneOfTheConcurrentWritersExtendsACheckpoint`.
