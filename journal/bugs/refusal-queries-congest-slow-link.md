# On a slow gateway link, a burst got 503 instead of 429

**Found by** an independent model tester of the gateway. Release 3f16028 does not have it.

**Symptom.** With 4 overloaded nodes and a gateway link of 0.5 Mbit/s, 1,008 and 1,509 of 2,000 claims sent in 1 s got 503 in two runs, and so did 61 of 98 reads.

**Cause.** A 429 states that the claim is not admitted, so `resolveOverload` first asks a quorum. Nothing bounded the number of these queries, and each asked all nodes again at least once a second.

**Fix.** At most 512 such queries run at once, and the read timeout of each starts with its turn. No query asks again before its calls to a quorum have ended. In 6 of 6 runs, all 2,000 claims then got 429 and all reads 200. A first version counted the wait for a turn towards the timeout, and gave 849 claims 503 in a run in which submissions shared the link.

**Cost.** A burst of 2,000 refusals takes four round trips. If more than f calls are lost without an error, a read asks again after 3 s instead of 1 s.

**Test.** `TestBurstIsRefusedAsOverloadOnSlowLink` and `TestRefusalsThatQueueBeyondTheReadTimeoutAreProven` in `client`.
