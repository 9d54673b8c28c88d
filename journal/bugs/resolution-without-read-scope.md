# Tokens without the scope `read` saw resolutions

**Found by** an independent model tester of the gateway.

**Symptom.** A token with only `audit` saw a resolution's answer in the bundle of a later amendment. A token with only `resolve` got another token's record by posting an equal request.

**Cause.** The history context of a bundle holds the newest resolution, and the ledger recognizes a repeated resolution by its content alone.

**Fix.** The gateway answers the first request with `403` and the second with `409 stale_sequence`. Removing the answer from the bundle is not possible, because the votes sign it and the bundle would no longer verify.

**Cost.** An auditor needs `read` for the amendments that follow a resolution.

**Test.** `TestResolutionOfAnotherTokenNeedsTheReadScope` in `internal/gateway`.
