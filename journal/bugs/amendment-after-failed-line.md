# An amendment after a failed line was committed

**Found by** independent model testers of the gateway and of recorded histories.

**Symptom.** `POST /v1/amendments` reported a conflict in line 2, and line 4 was committed and owed, in 70 of 80 requests during a burst.

**Cause.** A failure passed only to the next line. If that line had already finished as a duplicate, the chain ended there.

**Fix.** A failure passes through finished lines to all later ones.

**Cost.** None.

**Test.** `TestFailedAmendmentStopsThoseBehindADuplicate` in `client`.
