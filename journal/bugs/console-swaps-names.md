# The console swapped two right-to-left names in an English sentence

**Found by** an independent model tester of the console (console-1). The fix in [console-direction-overrides](console-direction-overrides.md) caused it.

**Symptom.** "We pay DAVID $4,325.00 and SARA $100.00", with the names in Hebrew letters, was drawn with the names exchanged.

**Cause.** Only the left-to-right runs were isolated. An isolate is neutral, so the two names joined into one right-to-left run around it. A short English sentence with two names also passed the threshold for a right-to-left line.

**Fix.** The runs of both directions are isolated, and end at the punctuation between clauses. Only neutral characters remain, so the runs follow each other in stored order, in the line's direction.
A plain text node would not do: it swaps "DAVID. SARA was the passenger". A line with a lower-case word before its last one, whose right-to-left clauses have at most three words each, is left-to-right. The first version took a final word and the comma of an amount too, and a tester saw it reverse a Hebrew sentence that ended in "paypal".

**Cost.** A quotation in the other direction is drawn clause by clause in the line's direction. A very short Hebrew line with a lower-case Latin word is aligned left; no rule without a dictionary can tell it from "DAVID hit SARA".

**Test.** `TestMixedDirectionTextKeepsItsOrderInBrowser` measures every character of 80 generated lines at two widths.
