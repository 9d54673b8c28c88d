# Idle probes used up a rate limit

**Found by** an independent model tester of the fixes to the model adapter.

**Symptom.** With 20 requests a minute for each family and one claim every 20 s, probes took 198 of 204 served requests, and no claim committed.

**Cause.** The [probes of an idle node](idle-node-misses-outage.md) had no limit but their interval. No release had them.

**Fix.** A node makes two idle probes, and one more for every ten ballots.

**Cost.** A node that has used them up notices an outage only at the next claim.

**Test.** `TestIdleProbesAddAtMostATenthToTheCalls`.
