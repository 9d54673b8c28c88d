# A write creates the root of a `file://` bucket again (open)

**Found by** a model tester. It was seen twice, when a bucket's directory was renamed while in use.

**Symptom.** The root existed again after the rename. An absent root makes a bucket unavailable, whereas a new one looks like a bucket without objects. An unmount should have the same effect, and was not tried.

**Probable cause.** `directoryBucket.tryPut` creates every missing parent, including the root, so a write that is in flight during the rename creates it again. The test shows that mechanism. That it caused those two cases is not confirmed.

**Untried fix.** Create the root only when a cluster first takes the bucket, and let any other write return `ErrUnavailable`.

**Test.** `TestPutDoesNotCreateARenamedRootAgain` is expected to fail.
