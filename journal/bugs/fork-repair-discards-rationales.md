# The repair of a fork discarded every earlier rationale

**Found by** an independent model tester of the operator's tools.

**Symptom.** After "Repair a fork" had kept the side of 4 of 13 nodes, claims from before the fork had 0 of 13 rationales.

**Cause.** The runbook moved the other side's whole data directories away, and with them 9 of the 13 shards.

**Fix.** It moves only `data/store`.

**Cost.** The shards of void claims stay until a retention horizon passes them.

**Test.** No code changed, so there is none. On 13 real nodes, the new steps keep 13 of 13 rationales of those claims.
