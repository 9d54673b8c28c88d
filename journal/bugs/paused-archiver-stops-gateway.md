# A paused archiver stops the gateway whose directory it shares (open)

**Found by** an independent model tester of the clients, after thousands of random pauses.

**Symptom.** If an archiver or a Go client is paused while it saves a checkpoint in the gateway's directory, that gateway answers `503` until it continues. No answer is wrong.

**Cause.** The save is a compare-and-swap under a file lock, from the fix of [shared-directory-loses-checkpoint](shared-directory-loses-checkpoint.md).

**Not tried in code.** Writing first and then looking for another writer needs no lock, but leaves the loser's checkpoint as the newest file if it crashes. That can hide a fork. A `link` to a name that follows from the previous version would be atomic, and changes the directory's format.

**Test.** `TestPausedWriterOfACheckpointBlocksNoOther` is expected to fail.
