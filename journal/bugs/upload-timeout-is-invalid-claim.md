# A slow upload was reported as an invalid claim

**Found by** an independent model tester of the clients.

**Symptom.** An upload that took over 30 s got `400 invalid_claim`, so `submit` failed valid rows without a retry.

**Cause.** The gateway reported every error in reading the body as a malformed request.

**Fix.** An expired read deadline gets `503 unavailable`.

**Cost.** None.

**Test.** `TestUploadThatTimesOutIsNotAnInvalidClaim` in `internal/gateway`.
