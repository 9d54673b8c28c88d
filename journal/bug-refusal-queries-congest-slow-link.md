# On a slow gateway link, a burst gets 503 instead of 429 (open)

**Found by** an independent model tester of the gateway. Release 3f16028 does not have it.

**Symptom.** With 4 nodes and a gateway link of 1 Mbit/s, 1,590 of 2,000 claims sent in 1 s got 503, and so did 3 of 28 reads. At 0.5 Mbit/s, 30 of 46 reads did. At 2 Mbit/s no request did. The errors end with the burst.

**Cause.** A 429 states that the claim is not admitted, so `resolveOverload` first asks a quorum. Nothing bounds the number of these queries, and each asks all nodes again at least once a second. The repeats are only part of the cause. A trial build without them and without hedged log reads passes the test below, but as separate processes at 0.5 Mbit/s it still gave 503 to 1,721 claims and 6 of 23 reads. Its lookups may have exceeded the call timeout of 3 s; that was not checked.

**Fix.** None yet. The query stays, because without it the repeat of an admitted claim gets a false 429. Left to try:

- Bound the concurrent queries of `resolveOverload`, so that reads keep a share of the link.
- In `runQuery`, ask a node again only after its previous call has ended, and keep each batch of lookups small enough to finish within the call timeout.

**Cost.** None.

**Test.** Expected to fail: `TestBurstIsRefusedAsOverloadOnSlowLink`. Its control is `TestBurstIsRefusedAsOverloadOnFastLink`.
