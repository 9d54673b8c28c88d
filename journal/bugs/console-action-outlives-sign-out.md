# An action of the console outlived its sign-out

**Found by** a lead of the independent model testers, which a developer model reproduced.

**Symptom.** In Chromium, the outcome of a resolution appeared for whoever signed in next. A retry in progress was even submitted with that person's token.

**Cause.** An action [outlives its page](console-unreported-outcome.md), and nothing ended it at sign-out.

**Fix.** Signing out aborts the actions of that session and discards their outcomes.

**Cost.** Whoever signs out during an action does not learn its outcome.

**Test.** `TestSignOutEndsActionsInProgress`. The end of a lease was checked too and needed no change; see `TestOpenPageKeepsItsInputWhenALeaseEnds`.
