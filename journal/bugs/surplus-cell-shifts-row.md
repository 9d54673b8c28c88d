# An unquoted comma shifted a row's cells

**Found by** an independent model tester of the commands.

**Symptom.** The deductible `50,000` before an empty last column was read as 50 cents.

**Cause.** Every blank cell beyond the header was accepted.

**Fix.** Such a row fails if its last value is in a column that may be empty, or if two adjacent cells form a grouped number. Otherwise no valid row
can have produced it by a shift.

**Cost.** A file whose rows, but not its header, end in a delimiter is refused if its last column is optional or ignored and has values.

**Test.** `TestSurplusCellsAreRefusedIfOthersMayHaveShifted` in `internal/cli/batch`.
