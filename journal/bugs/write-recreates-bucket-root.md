# A write created the root of a `file://` bucket again

**Found by** a model tester. It was seen twice, when a bucket's directory was renamed while in use.

**Symptom.** The root existed again after the rename. An absent root makes a bucket unavailable, whereas a new one looks like a bucket without objects.

**Cause.** Each write created every missing parent, including the root. The archiver also took an absent root for a new bucket at any time, and filled it.

**Fix.** Only `CreateRoot` creates the root, and a write without it returns `ErrUnavailable`. An archiver calls it only for a bucket that it has not had since its start or the last `set-archive`.

**Cost.** A deleted directory is filled again only once the operator creates it or restarts the archiver, and the error says so. An archiver that starts while the directory is absent still creates it.

**Tests.** `TestPutDoesNotCreateARenamedRootAgain` and `TestArchiverCreatesOnlyTheRootOfABucketThatItHasNotHad`.
