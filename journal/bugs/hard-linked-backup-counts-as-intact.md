# A backup made of hard links counted as intact

**Found by** an independent model tester, as a lead. The model that fixed it reproduced it on real processes.

**Symptom.** Two of four stopped nodes were backed up with `cp -al`, node directory included, and later restored. The holder of the newest record stayed down. The nodes became ready, and a saved claim got a conflicting certificate.

**Cause.** A hard link keeps the inode and the birth time of the marker, and the backup's `witness.json` matched its store.

**Fix.** When a node replaces the marker or a sequence file that has another link, it overwrites the start of the old file. The backup then counts as a copy. Counting every linked marker as a copy was rejected, because the original would count as restored after each backup.

**Cost.** The node changes up to three small files of such a backup. That backup shares the files to which the node appends too, so the runbook advises against it.

**Test.** `TestHardLinkedBackupCountsAsRestored` in `internal/node`.
