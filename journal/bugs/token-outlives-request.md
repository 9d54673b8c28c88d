# Revoked and expired tokens still read and submitted through open requests

**Found by** independent model testers of the gateway and of recorded histories, and a model's review of the design.

**Symptom.** A long poll delivered later records to a token that had expired, or whose revocation had been reported as in effect. After a partition, a gateway signed a claim 10 s after its token's revocation.

**Cause.** The check after a read covered only the cached certified revocations. A submission was checked only before it was queued.

**Fix.** Before a response with data, the gateway repeats the whole check: a recent quorum read, the tombstone and the expiry. The client signs and resends a submission only until the quorum read of such a check is 3 s old. A request that has or may have taken effect gets `202` or `503` without data, and never `401`.

**Cost.** Each request reads its token files once more. That limit was [later extended for slow reads](long-round-trip-blocks-signing.md). If a signed batch must be resent after one of its tokens has ended, the other requests in that batch are [signed again](expired-token-fails-other-tokens.md). Bytes that were sent before a revocation can still be admitted.

**Test.** `TestTokenThatExpiresDuringAWaitGetsNoRecord` and `TestTokenThatIsRevokedDuringAnOutageSubmitsNothing` in `internal/gateway`, and `TestSubmissionIsNeitherSignedNorResentAfterItsAuthorization` in `client`.
