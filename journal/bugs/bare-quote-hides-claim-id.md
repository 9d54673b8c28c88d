# A bare quote before the claim ID let later amendments proceed

**Found by** an independent model tester of the clients.

**Symptom.** The row of `A~1` had `55" TV` in a column before `claim_id`. `A~2` was admitted, so the corrected `A~1` followed it and replaced its total.

**Cause.** The CSV parser returns no cell after a syntax error, so the history of the failed row was unknown.

**Fix.** Each piece of such a line, between delimiters and quotes, counts as a possible claim ID.
A first version did so only if the parser had not reached that column. Another tester showed that unquoted commas before the quote supplied a false ID, and that a leading delimiter or byte-order mark hid the true one.

**Cost.** A history whose ID equals another cell of that line is skipped too, until the row is corrected.

**Test.** `TestBareQuoteBeforeTheClaimIDSkipsTheRestOfItsHistory` and `TestPrefixOfAnInvalidRowHidesNoClaimID` in `internal/cli/batch`.
