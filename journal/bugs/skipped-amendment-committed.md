# An amendment that was reported as skipped was committed

**Found by** an independent model tester of the fixes to the commands.

**Symptom.** It joined the request of an earlier amendment, ahead of the invalid row between them.

**Cause.** The first fix for [invalid rows](invalid-row-reorders-history.md) marked the row, and set its error only later.

**Fix.** The reader sets the error at once.

**Cost.** None is known.

**Test.** `TestSkippedAmendmentIsNotSubmittedWithAnEarlierOne` in `internal/cli/batch`.
