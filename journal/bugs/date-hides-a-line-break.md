# A date after an unquoted line break hid the cut of a narrative

**Found by** an independent model tester of the clients and connectors.

**Symptom.** An unquoted narrative had three lines: the loss, a date, and a report of forgery. `submit` sent the first alone, and $4,325 became owed.

**Cause.** The [earlier fix](line-break-cuts-narrative.md) took any short record with a date for a row of its own, even a record of one cell.

**Fix.** A short record is a row of its own only if two of a claim's three date columns hold a date. A [wider rule](line-break-check-has-gaps.md) has replaced this one.

**Cost.** A row that is truncated before its second date also fails the row above it, if that one ends in unquoted text.

**Test.** `TestUnquotedLineWithDatesFailsTheRowAboveIt` in `internal/cli/batch`.
