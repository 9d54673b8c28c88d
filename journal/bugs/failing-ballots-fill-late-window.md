# Ballots that kept failing stopped all other late ballots

**Found by** the testers of limits and of model endpoints, both models (limits-6, endpoints-14).

**Symptom.** A proxy blocked 4,150 claims, or 1,100 long ones. A later claim that awaited those nodes never got a call.

**Cause.** A late ballot kept its slot of the bounded window until the ledger no longer needed it.

**Fix.** Ballots with six failures hold at most half of the window. The voter releases the others between calls, and a search every two minutes requests them again. The voter decides, because only it knows that no call is running.

**Cost.** A blocked ballot beyond that half costs six calls in each search, instead of none. The voter keeps the digest of a released ballot that has lost its sample.

**Test.** `TestBallotsThatKeepFailingLeaveHalfOfTheLateWindow`, `TestReleasedBallotIsRequestedAgainAfterAnInterval`.
