# A dead node's report, or liars, ended a complete page early

**Found by** the tester of the recorded runs (recording-3). The case with liars was known (KB14).

**Symptom.** After one node had died and eight had restarted without an archiver, a `complete` page had 1 of 12 shown payments.

**Cause.** The payments ended at the (f+1)-th highest report, which can fall.

**Fix and cost.** See [the design](../archive-watermarks.md#payments).

**Tests.** `TestOldReportOfASilentNodeDoesNotEndThePayments` and `TestNoReaderOmitsAShownPaymentFromACompletePage`.
