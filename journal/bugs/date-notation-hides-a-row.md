# Some accepted notations hid a CSV row

**Found by** an independent model tester of the clients. Release 3f16028 stopped with a message.

**Symptom.** With dates such as `13. 01. 2027` or `"Jan. 13, 2027"`, a row above the header or between stray quotes was dropped, and `submit` exited with 0. Quoted amounts such as `"2.500.000"` had the same effect.

**Cause.** The test for the cells of a claim had its own pattern for dates, which was narrower than the parser, and it took a quoted amount for a date.

**Fix.** Every date that the parser accepts counts, also if it has quoted commas. Quotes around an amount are ignored.

**Cost.** A line of a narrative that lists about five such dates with amounts stops the run, as in the other notations. That claim must be sent as JSON.

**Test.** `TestRowInAnyAcceptedNotationIsNotHidden` in `internal/cli/batch`.
