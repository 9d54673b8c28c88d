# A row whose numbers look like dates was dropped

**Found by** an independent model tester of the clients.

**Symptom.** A row with the ID `20270124` and the amounts `19500000` and `20000000` was skipped as a title above the header, or became part of a narrative after a stray quote. `submit` exited with 0.

**Cause.** The last fix for [lists of dates](list-of-dates-stops-submit.md) required four cells that are no dates, and took such numbers for dates.

**Fix.** That count includes every plain number, so the coverage type and three plain amounts always reach it.

**Cost.** A quoted list of such numbers with a total is ambiguous, and gets the message.

**Test.** `TestRowWhoseNumbersLookLikeDatesIsNotHidden` in `internal/cli/batch`.
