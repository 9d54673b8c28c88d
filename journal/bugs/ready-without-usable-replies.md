# `/readyz` stayed 200 while the model hung or gave only unusable replies

**Found by** an independent model tester, as two leads. The developer reproduced them.

**Symptom.** An endpoint answered every request with a text that was no verdict, or hung for 29 s at a low load. The nodes stayed ready, and the claims aborted instead of getting `503`.

**Cause.** Any completion counted as a working endpoint. A hang was confirmed promptly only with eight samples of the latency, an estimate that hung calls raise. Otherwise it took two probe timeouts, or 50 s.

**Fix.** Eight consecutive unusable replies start probes, and two unusable replies to those make the model unavailable. Claims alone cannot, and the node keeps calling the model.
The prompt test for a hang applies to every silence that raises a suspicion, and one probe that times out during a suspicion confirms it.

**Cost.** One probe for every eight unusable replies. A model that becomes four times slower, and takes over 18 s, is briefly unavailable at a low load too.

**Test.** `TestEndpointIsUnavailableWhileAllRepliesAreUnusable`, `TestProbesForUnusableRepliesFollowRetryAfterAndNewSettings`, `TestHangIsDetectedAtALowLoad`.
