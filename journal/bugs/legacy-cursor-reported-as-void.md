# The refusal of a format 1 cursor named a false cause

**Found by** a lead of the independent model testers. A developer model showed it in a unit test.

**Symptom.** After an accepted loss, a cursor within the kept records got the message that the log does not hold them.

**Cause.** Such a cursor has no hash of its records, and shared the error of one whose hash differs.

**Fix.** The message says that the cursor cannot be verified. It is still refused: an accepted loss can keep either side of a fork, so a size within the kept records does not show that the caller has read those records.

**Cost.** None.

**Test.** `TestLegacyCursorAfterALossIsReportedAsUnverifiable` in `client`.
