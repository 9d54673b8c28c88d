# A crash replaces a finished lower amount (open)

**Found by** a model tester of the last fixes.

**Symptom.** Three of seven nodes crash, so ordering stalls. Two families answer $1,000, and their nodes are killed 10 s after those replies. After the restart their second samples give $4,325, which is paid.
That happened in 2 of 2 runs, and with `61b2c117` too. With denials, with SIGTERM or without the kill, the claim was not paid.

**Cause.** `listLostSamples` saves an unordered denial once it is `maxUnsavedDenialAge` old, but an unordered first approval only during a drain.

**Possible fix, not applied.** Apply that age to approvals too. That makes the test's check pass, and was not tried on real processes.
It would extend [the abstentions after a stop](stop-after-stall-costs-approvals.md) to crashes. Saving the reply itself should fix both, and is untried.

**Test.** `TestRestartReplacesNoUnorderedApprovalWithAHigherAmount` is expected to fail.
