# The test of an overloaded minority failed once in 400 runs

**Found by** repeated runs of the test suite.

**Symptom.** `TestOverloadedMinorityDelaysClaimsOnlyUntilTheExpiry` demanded a p90 below 8 s beside four overloaded replicas, and sometimes missed it.

**Cause.** One timely ballot made a slow replica awaited again. The target itself was the fault, because not waiting for those replicas [paid the claims that they denied](claim-paid-before-dissent.md).

**Fix.** Under rules version 4 a decision waits for slow replicas too, so it no longer depends on that state.

**Cost.** The p50 beside four overloaded replicas is 20.4 to 20.7 s. The p90 was 7.0 to 7.9 s.

**Test.** `TestOverloadedMinorityDelaysClaimsOnlyUntilTheExpiry` replaces it.
