# After a restore, `set-archive` left claims in one unversioned bucket

**Found by** the tester of the redesigned archive.

**Symptom.** After the loss of all disks and a restore, `set-archive A` dropped the second bucket without `--allow-single-copy`, although only the buckets held the earlier claims.

**Cause.** It asked only whether a node had evicted, and a restored node has not.

**Fix.** It also asks the nodes for the oldest claim that no record deletes, and counts an accepted loss.

**Cost.** After an accepted loss, the flag is needed even if the nodes have every claim.

**Test.** `TestSetArchiveLeavesNoSingleCopyOfTheClaimsBeforeARestore` in `internal/node/restore`.

**A bug of that fix.** `scripts/check-total-loss.sh` then failed at its first move: the check refused a versioned bucket that had just been added, because the archiver had not written its ID yet. That cause now waits until the bucket is full, and is checked again. Only the script shows it.
