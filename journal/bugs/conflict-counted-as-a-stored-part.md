# A 409 counted as a stored part

**Found by** the archive tester as a lead, and shown by the leads tester (leads-7).

**Symptom.** The index named a part that the bucket had refused with `ConditionalRequestConflict`.

**Cause.** That code was mapped to "the object exists", but it means only that another request was in progress.

**Fix.** The S3 client repeats such a write, and then fails. After a real conflict, the archiver checks that the part or policy exists.

**Cost.** None.

**Test.** `TestAConcurrentRequestIsNoConflict` in `internal/archive/bucket`, `TestAConflictIsNoProofThatAPartExists` in `internal/archive/archiver`.
