# A denied listing of versions left erased keys

**Found by** the archive tester (archive-8).

**Symptom.** With the permissions that the guide named, an earlier version of the index kept an erased claim's keys, and nothing was logged.

**Cause.** Any `AccessDenied` was taken for the intended denial of `s3:DeleteObjectVersion`.

**Fix.** Only a denied deletion is ignored, or a denied listing in a bucket that never had versions. The error and the guide name the actions. Each request now has its own timeout, instead of 10 s for all versions.

**Cost.** Without those permissions the complete cursor stops at the first erasure, and old snapshots stay.

**Test.** `TestOnlyADeniedDeletionLeavesVersionsWithoutAnError` in `internal/archive/bucket`.
