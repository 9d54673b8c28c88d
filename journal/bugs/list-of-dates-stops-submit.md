# A list of dates in a narrative stopped a batch

**Found by** an independent model tester of the clients and connectors.

**Symptom.** A correctly quoted narrative had a line of nine dates. `submit` reported a stray quote and submitted no later row.

**Cause.** The test for a row inside a quoted cell counted only dates and amounts.

**Fix.** Such a row must also have an amount that does not look like a date, and four cells that are no dates. The first fix required two cells that are no dates, which a second tester found in an ordinary sentence around the list. The next one let `20264170` count as both, so a third tester's list of invoice numbers stopped the run. A fourth tester added a total to the list.

**Cost.** A list with an amount and three more cells remains ambiguous, and gets the message.

**Test.** `TestQuotedListOfDatesIsNoEnclosedClaim` and `TestQuotedListOfInvoiceNumbersIsNoEnclosedClaim` in `internal/cli/batch`.
