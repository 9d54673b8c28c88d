# Calls on waiting claims overtook those on admitted claims

**Found by** a model that repeated the overload simulations.

**Symptom.** In a burst on an endpoint with one slot, one or two of the six admitted claims expired, in 28 to 50 of 100 runs.

**Cause.** The calls of one commit started on concurrent goroutines. The endpoint could spend 8 s on claims that were then returned, before it reached an admitted one.

**Fix.** A call on a waiting claim starts 20 ms later, and these calls start in line order, 20 µs apart. Without that order, up to 4 of 300 claims expired on 16 slots.

**Cost.** 20 ms, and 40 ms more for the last claim of a burst of 2,000.

**Test.** `TestOverloadOfASmallEndpointReachesNoAdjuster`.
