# A node repaired a damaged shard file into that file

**Found by** an independent model tester of durability and recovery.

**Symptom.** The open shard file of two of seven nodes was deleted, truncated or had a bit of its header flipped. Both logged a rebuild and gave the
all-clear. After two other disks were replaced, 7 of 140 rationales remained.

**Cause.** The writer kept its descriptor, through which writes still succeed, and repair counted an append as a rebuilt shard. A failed read
also queued only its own record, so the rest of a deleted file stayed unnoticed for up to a day.

**Fix.** The writer reads each group back through the file's path before it indexes or acknowledges it. If that fails it writes the group to a new file, and
stops the node after a second failure. Any failed read withdraws the all-clear at once, until the whole file has been read and its shards rebuilt.
Every 30 s the node also checks that each file exists with its length.

**Cost.** One `stat`, one `open` and one direct read for each fsync of shards, so the disk reads each shard byte once more.

**Tests.** `TestAcknowledgedShardIsReadableAfterDamageToTheOpenFile`, `TestOneUnreadableShardWithdrawsTheAllClearUntilItsFileIsRebuilt` and
`TestRemovedFileIsRebuiltWithoutARead`. They read the shards at the moment of the all-clear.
