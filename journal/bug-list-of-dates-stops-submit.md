# A list of dates in a narrative stopped a batch

**Found by** an independent model tester of the clients and connectors.

**Symptom.** A correctly quoted narrative had a line of nine dates. `submit` reported a stray quote and submitted no later row.

**Cause.** The test for a row inside a quoted cell counted only dates and amounts.

**Fix.** Such a row must also have two cells that are no dates, as its coverage type and narrative are.

**Cost.** None. A list with two other cells remains ambiguous, and gets the message.

**Test.** `TestQuotedListOfDatesIsNoEnclosedClaim` in `internal/cli/batch`.
