# The repeat of a committed claim got 429

**Found by** independent model testers of the gateway and of recorded histories.

**Symptom.** During an overload, about half of the repeats of a committed claim were told that it was not admitted.

**Cause.** The client refused for lack of capacity before any lookup, both when it queued a submission and when its send window was full.

**Fix.** Before it reports an overload for an unsigned submission, the client asks a quorum whether that content is admitted. If so, the caller gets the decision. Without a quorum the error is `ErrUnavailable`, which a resolution also gets from a full queue.

**Cost.** Each refusal costs a batched lookup and its round trip. `Enqueue` cannot wait, so an `ErrOverloaded` that it returns itself still describes only that call. So does the `429` for a body that the gateway has no memory to read.

**Test.** `TestOverloadDoesNotRefuseTheRepeatOfAnAdmittedClaim` and `TestRepeatedAmendmentsBeyondTheCapacityAreCountedAsAdmitted` in `client`.
