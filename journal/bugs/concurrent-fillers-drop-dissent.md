# Concurrent fillers delayed a denial on a server with one slot

**Found by** an independent model tester of [the fix](hung-filler-probe-drops-dissent.md) that caused it.

**Symptom.** Four denying models had one slot behind a counting proxy. A disputed claim that fitted their context was paid.

**Cause.** The search for the context always sent all its fillers. On one slot they ran in sequence, or got 429.

**Fix.** The search ends as soon as the surviving markers show that the prompt fits. A filler that gets 429 is sent again after the others, and a repeated search that gets 429 does not end the first.

**Cost.** A longer prompt that has joined such a search starts another. One near the context still needs the whole search, which takes a latency for each filler on one slot.

**Test.** `TestSearchEndsOnceThePromptIsKnownToFit`, `TestRateLimitedFillersAreSentInSequence`.
