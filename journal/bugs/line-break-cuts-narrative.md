# An unquoted line break in the last column cut a narrative

**Found by** an independent model tester of the fixes to the commands.

**Symptom.** The claim was paid without the words that would have had it denied.

**Cause.** The first line is a valid row by itself.

**Fix.** A row that ends in text fails if the next record has too few cells and [dates](date-hides-a-line-break.md) for a row.

**Cost.** Such a row is submitted only once the next line has been read, and a footer fails the row above it.

**Test.** `TestRowIsRefusedIfTheNextLineMayContinueItsLastCell` in `internal/cli/batch`.
