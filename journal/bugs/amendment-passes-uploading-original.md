# An amendment got a final 409 while its original was being uploaded

**Status.** Fixed for an amendment that [names its predecessor](../named-predecessors.md), which waits for the original. Otherwise the `409` is documented behavior.

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** An original's upload took 300 ms, and its amendment started 30 ms after it. 32 of 32 amendments got `409 unknown_original`.

**Cause.** Later requests pass an upload after 0.1 s, and the gateway returned the ledger's refusal as final.

**Attempt.** 70152f7 answered `503` instead while any slow upload was outstanding, because the history of an incomplete body is unknown. Another tester showed that the retries of amendments without
any original then kept each other at `503` on a slow link: 200 rows were unfinished after 150 s. That was undone, because the `409` is a true refusal, and the amendment can be sent again.

**Test.** `TestAmendmentsWaitForTheUploadOfTheirNamedPredecessor` in `internal/gateway`. `TestAmendmentIsNotForwardedDuringTheUploadOfItsOriginal` is expected to fail.
