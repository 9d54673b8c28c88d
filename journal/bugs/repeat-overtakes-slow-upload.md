# A repeated submission gives a slow upload a needless 503

**Status.** Fixed for repeats of an original. Fixed for an upload that [names its predecessor](../named-predecessors.md), or a repeat that does. Between two requests without one, the `503` is documented behavior.

**Found by** an independent model tester of the fix for [slow uploads](slow-upload-loses-its-position.md), which caused it.

**Symptom.** A repeat of a decided original during an amendment's upload gave 32 of 32 amendments `503`. `quorate submit` awaits decisions with repeats: one history of 700 rows of 20 KB on a link of 10 Mbit/s got 174 such responses. No order was wrong, and all rows committed.

**Cause.** Every forwarded request counts as overtaking, although a repeat adds nothing to the history.

**Fix.** An original overtakes nothing, because the ledger admits nothing before it. 0 of 32 amendments then got `503`.

**Without a predecessor.** Only the nodes know whether an amendment is a repeat, and a repeat can belong to a submission that did overtake the upload. The upload would have to wait for each such request's outcome and learn when it was first admitted. That was not built, because a mistake in it would give a wrong order. The 700 rows got 138 such responses, which `quorate submit` retries: it uploads 2.9 times the file, against 2.0 times without the check.

**Test.** `TestOvertakenUploadIsNotForwarded`, and `TestUploadThatNamesItsPredecessorIsNeverOvertaken`, in `internal/gateway`.
