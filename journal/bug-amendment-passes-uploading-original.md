# An amendment got a final 409 while its original was being uploaded

**Found by** an independent model tester of the gateway's fixes.

**Symptom.** An original's upload took 300 ms, and its amendment started 30 ms after it. 32 of 32 amendments got `409 unknown_original`.

**Cause.** Later requests pass an upload after 0.1 s, and the gateway returned the ledger's refusal as final.

**Fix.** If a slow upload was outstanding when a submission was forwarded, `unknown_original` becomes `503`. All 32 amendments then got `503`.

**Cost.** The history of an incomplete body is unknown. An amendment that has no original at all therefore gets `503` too, with a message that names the unknown claim as the cause, for as long as any slow upload is outstanding on that gateway.

**Test.** `TestUnknownOriginalIsFinalOnlyWithoutSlowUploads` in `internal/gateway`.
