# Default hedging added wrong commits

**Found by** the project's own measurements ([hedges-and-dissent](../hedges-and-dissent.md)), and a model's review of the design.

**Symptom.** On the recorded answers, 1.34% of claims got a wrong commit by default, and 1.22% without hedges.

**Cause.** A ballot took the fastest of several replies, and latency correlates with the answer. Second ballots raced six calls even with `"hedging": "off"`.

**Fix.** `balanced` no longer races, for first or second ballots. It keeps its name because `init` writes it into `model.json`, so a new default would not reach existing clusters. One backup call covers a lost request. `fast` and an explicit `calls_per_ballot` still race.

Racing had also hidden a second bug. In a burst on a slow machine, a reply of 8 s queued for 12 s behind the votes on later claims, and one claim in 2,380 expired in 8 of 12 runs. Dispersals beyond 5 s of throughput now start in the order of their due times.

**Cost.** A claim waits for the latency of the slowest model that it needs, which is up to 8 s for the default simulated models. In one run of 5 virtual minutes of `hard-claims/healthy` under rules version 4, the p99 was 8.2 s instead of 6.1 s, the payable share 94.4% instead of 94.7%, and a claim cost 13.1 calls instead of 22.0.

**Test.** `TestDefaultBallotTakesThePrimaryCallUnlessItIsLost`, `TestDefaultHedgingAddsNoCallsWithinTheAnswerWindow`, `TestOverloadByABurstDisplacesOnlyLaterClaimsOnASlowMachine`.
