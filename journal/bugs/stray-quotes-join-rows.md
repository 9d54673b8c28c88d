# Stray quotes gave one claim the next row's amounts

**Found by** an independent model tester of the commands.

**Symptom.** One narrative began with a quote, and the next ended with an inch mark. An $800 claim was owed $18,500, the other was dropped, and the
exit status was 0.

**Cause.** The check for enclosed rows looked at single lines of the cell. With the narrative in an early column, the enclosed cells are divided
between its first and last line.

**Fix.** The last and the first line are also checked together. A record with another number of cells than the header, and several lines that look
like claims, stops the run too.

**Cost.** A narrative whose first and last lines together have eight delimiters and five cells that are dates or amounts must be submitted as JSON.

**Test.** `TestStrayQuotesInAnyColumnDoNotMergeRows` in `internal/cli/batch`.
