# Calls on waiting claims overtook those on admitted claims

**Found by** a model that repeated the overload simulations.

**Symptom.** In a burst on an endpoint with one slot, one or two of the six admitted claims expired, in 28 to 50 of 100 runs.

**Cause.** The calls of one commit started on concurrent goroutines. The endpoint could spend 8 s on claims that were then returned, before it reached an admitted one.

**Fix.** A call on a waiting claim starts 20 ms later.

**Cost.** Those 20 ms.

**Test.** `TestOverloadOfASmallEndpointReachesNoAdjuster`.
