# Retention can drop a claim that was sent after a horizon within a stall

**This bug is open.** An independent model tester of the operator's tools found it.

**Symptom.** Ordering stalled for 4 s, and the horizon was later set 0.5 s into that stall. A claim that was sent 0.5 s after the horizon was dropped.

**Cause.** An archive entry has the certified time from before its commit, and that time stands still during a stall. The claims that were sent in the stall
before and after the horizon therefore have the same time, and nothing that a node stores separates them.

**Options, none of which was built.**

- Dating an entry after its commit does not suffice, because the first commits after a stall can still hold clocks from before it.
- Keeping every claim that was undecided at the horizon keeps data that the admin has ordered deleted. A node that fetches the archive would also wait for entries that its peers of an earlier release have dropped.
- Refusing a horizon in a gap of the archive's times also refuses one during a slow model call on an idle committee, which leaves the same gap.

A horizon outside any stall is not affected.

**Test.** `TestRetentionKeepsAClaimThatWasSentAfterAHorizonWithinAStall` is expected to fail.
