# A truncation between two markers went unnoticed

**Found by** an independent model tester.

**Symptom.** Behind a counting proxy, a server kept the first 100 tokens and dropped the overflow after them. Prompts of 4,429 and 4,738 tokens committed approvals in a context of 4,096.

**Cause.** The node took the longest filler without a lost marker for the context, but a quarter of it lies between two markers.

**Fix.** If the next longer filler lost only inner markers, the node accepts three quarters of that length.

**Cost.** Behind such a proxy, a server that cuts the middle abstained from about 63% of its context, until the node [located the cut](context-estimate-drops-dissent.md).

**Test.** `TestTruncationBetweenTwoMarkersIsDetected`.
