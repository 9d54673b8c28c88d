# Five kinds of unquoted line break still cut a narrative

**Found by** an independent model tester of batch input.

**Symptom.** `submit` sent one line of a narrative, and $4,325 became owed although the other line reported a forgery. Any of these sufficed:
a second line with eight commas, a first line that ends in a comma or is a timestamp, a delimiter at the end of every line, or the narrative in the first column.

**Cause.** The [check](bug-line-break-cuts-narrative.md) examined only the last cell, judged by its content whether it was text, and took every record with enough cells for a row.

**Fix.** The column's type decides what is text, and both ends of a row are examined, past the ID and empty or ignored cells. The new test showed that a word of the narrative can become the ID. A neighbor is a row only if it has both dates and amounts, or empty cells for them.

The tester also showed two needless failures. A bare quote hid a row's dates, so that row failed the one above it; the check now reads the raw line.
A footer failed a row whose narrative was quoted without need, and the message said to quote it. Only the message changed, because the first line of an unquoted narrative can be a quotation.

**Cost.** An invalid row with no readable date or no readable amount also fails a neighbor whose text touches it.

**Limit.** A line of a narrative that has the dates and amounts of a row cannot be told from an invalid row. Likewise, a line that is one quotation with a delimiter in it is a correctly quoted cell.

**Tests.** `TestUnquotedLineBreakNeverYieldsAPartialNarrative` and `TestInvalidRowDoesNotFailItsNeighbors` in `internal/cli/batch`.
