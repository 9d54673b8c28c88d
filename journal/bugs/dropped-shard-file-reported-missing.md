# A node reported a shard file that it had deleted

**Found by** an earlier check of the promises (KB51).

**Symptom.** After a kill, the node logged an unreadable shard. No rationale was lost.

**Cause.** Retention deletes a file before its index rows, and the scrub at the next start read those rows.

**Fix.** Retention first syncs a row that names the file and the cutoff. A failed read of a record that it covers is no damage.

**Cost.** One sync of the index for each file, and a new kind of row, which earlier releases ignore.

**Test.** `TestRetentionCrashAtEveryOperation`.
