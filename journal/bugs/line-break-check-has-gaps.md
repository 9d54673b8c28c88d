# Five kinds of unquoted line break still cut a narrative (open)

**Found by** an independent model tester of batch input.

**Symptom.** `submit` sent one line of a narrative, and $4,325 became owed although the other line reported a forgery. Any of these sufficed:
a second line with eight commas, a first line that ends in a comma or is a timestamp, a delimiter at the end of every line, or the narrative in the first column.

**Cause.** The [check](line-break-cuts-narrative.md) examined only the last cell, judged by its content whether it was text, and took every record with enough cells for a row.

**Fix.** The column's type decides what is text, and both ends of a row are examined, until both a date and an amount have been passed. A neighbor is a row only if it has both dates and amounts.

A second tester broke a first version of this fix. That version stopped at any value, but `$4,825` before the line break supplied a deductible. It also counted empty cells as dates and amounts, but a spreadsheet pads every line with them.

The tester also showed two needless failures. A bare quote hid a row's dates, so that row failed the one above it; the check now reads the raw line.
A footer failed a row whose narrative was quoted without need, and the message said to quote it. Only the message changed, because the first line of an unquoted narrative can be a quotation.

**Cost.** A footer, or an invalid row in which three of the six dates and amounts are unreadable, also fails a neighbor whose text may reach it.

**Quotations (KB10).** A line that was one quotation with a delimiter passed for a correctly quoted cell, and so escaped the check. Enclosing quotes now exempt no cell; only an escaped quote (`""`) does.
A footer therefore also fails a row with a quoted narrative, and on a pipe such a row waits for the next line.

**Open.** A narrative whose next line has the dates and amounts of a row gives the same bytes as a file of two rows, so no reader can decide it. If that line is an invalid row, it is reported and the exit status is 1, but the row above proceeds.
Failing the neighbors of every invalid row would close that half, and break the promise that other rows proceed. Requiring quotes around every narrative would refuse what spreadsheets write.
`TestUnquotedLineWithTheCellsOfARowDoesNotCutANarrative` is expected to fail.

**Tests.** `TestUnquotedLineBreakNeverYieldsAPartialNarrative` and `TestInvalidRowDoesNotFailItsNeighbors` in `internal/cli/batch`.
