# A flood of claims that get 429 from the model refused other keys

**Found by** an independent model tester.

**Symptom.** The endpoint answered 429 only to the claims of one client key. On four real nodes, 147 and 174 of another key's 240 claims got 429. The test refuses about 100 of 200.

**Cause.** Rejected first calls of several claims lower the node's concurrency limit, and with it the room that all keys share.

**Attempts.** Both require that the endpoint has served a claim that it had rejected. Both passed the test below, and neither was kept.

| What requires that evidence | Failed tests |
|---|---|
| Any limit | `TestOverloadByABrownoutDuringABurstSparesTheAdmittedClaims` counted 85 claims against a bound of 9. `TestBurstOnARejectingEndpointIsAnswered` measured 69 for 64 slots. |
| Lowering an existing limit | The latter measured 79 for 64 slots. |

Until a rejected claim is served, a flood looks like a real limit, to which the node must react at once.

**Fix.** The [work queue](../work-queue.md) need not react at once. Its throttle now starts only after a rejected health check, or a reply to a request that had failed.
Rejections request that check. The other key's refusals fell from 157 of 219 to 0, and its longest wait from 45 s to 2.2 s.

**Test.** `TestOverloadByRateLimitedClaimsOfOneKeySparesAnotherKey`.
