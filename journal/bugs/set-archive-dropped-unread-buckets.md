# `set-archive` dropped buckets that it had never read

**Found by** the tester of the redesigned archive.

**Symptom.** While `set-archive B` read B back, `set-archive A C` replaced B, and the nodes evicted 20 claims to A and C. The first command then succeeded, and all 20 audits answered `410`.

**Cause.** The command took its sequence number after the read-back, so nothing tied it to the list that it had checked.

**Fix.** It refuses if the log has a `set_archive` record after the status that it checked, and executes only with the sequence number that follows that search. `apply` already executes with the number of its proposal.

Rejected: comparing the lists, which passes a bucket that has left and returned; and pinning the first sequence number, which lets any erasure void a read-back of days.

**Cost.** If any admin command was executed meanwhile, it reads the records since its start from the nodes.

**Test.** `TestSetArchiveRefusesIfTheBucketsChangeDuringItsReadBack` in `internal/archive/archiver`.
