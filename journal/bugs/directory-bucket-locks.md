# Two archivers corrupted a `file://` bucket, or blocked each other

**Found by** a model tester of the operator's tools (operator-3, operator-6, and a lead on a hung mount).

**Symptom.** Through two mounts, the checkpoint got the content of a cursor. On one mount, an archiver that was paused in a write stopped all payments. Beside a hung mount, a node did not stop.

**Cause.** All writers used one temporary name, under a lock on the directory. Network file systems keep that lock local, and nothing limited the wait for it or for any system call.

| Option | Why not |
|---|---|
| Lock a regular file | It works across machines, and a paused holder still blocks. A timeout that broke the lock would let it write late. |
| List and delete the other writers' temporary files | It needs a current listing, which network file systems cache. |
| **A lock directory that holds the writer's synced file** | Chosen. The commit renames the file out of the lock, so deleting it fences the holder. |

**Fix.** `directory_write.go` has the protocol. Every call also ends with its context, or after the timeout of an S3 request.

**Cost.** A write makes about ten more system calls and reads the old object twice, with the same two syncs. What a killed writer leaves is deleted at the next write of its key, or at any write after 10 minutes.
A shared lock on the directory keeps out the archivers of `61b2c117` on the same machine. Real NFS was not run.

**Tests.** `directory_test.go` and `TestKilledWriterLeavesNoContentAfterTheNextPut` in `internal/archive/bucket`.
