# A narrative with dates and amounts stopped a valid file

**Found by** an independent model tester of the fixes to the commands.

**Symptom.** Two quoted lines with `January 3, 2027` and `$1,200` were refused as joined rows.

**Cause.** Any piece with a year counted as a date, and the check for [stray quotes](stray-quotes-join-rows.md) now saw more text.

**Fix.** A piece must be a whole date and nothing else.

**Cost.** None is known.

**Test.** `TestProseWithDatesAndAmountsIsNoRow` in `internal/cli/batch`.
