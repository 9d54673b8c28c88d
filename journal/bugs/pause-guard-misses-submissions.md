# A paused gateway reordered originals, overturns and batches

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** Of requests that were sent 700 ms apart to a gateway under `SIGSTOP`, an amendment overtook its original and got `409 unknown_original`, an overturn overtook an amendment, and bodies of `/v1/amendments` with the same first line committed in random order.

**Cause.** The [check after a pause](paused-gateway-reorders.md) ignored originals and resolutions, and compared only the first claim ID of a body.

**Fix.** All three routes join their history through one function, which compares the kind of request and every claim ID. An original is refused only [beside a different one](pause-reorders-one-claim-id.md), but a request of its history that was read before it gets `503`.

**Cost.** After a pause, a resolution also waits up to 1 s, and more callers must send their requests again.

**Test.** `TestPauseGuardCoversEveryKindOfSubmission` in `internal/gateway`.
