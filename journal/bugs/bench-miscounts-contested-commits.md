# The benchmark counted a correct commit as contested

**Found by** an independent model tester of the decision rule, who read the code.

**Symptom.** On seeded ballots whose amounts vary by 1.2%, the check behind `contested_commits` counted commits that the rule allows.
No real run showed this. The counts that the tester saw came from nodes that had been started without the benchmark's `--scenario`.

**Cause.** Its check measured agreement in both directions from one ballot. The rule uses a window above the lowest amount, and counts no rival that agrees with the median.

**Fix.** A claim counts as contested only if every window of nine has rivals that differ from its median. The check still does not call the rule. No decision changes.

**Test.** `TestRuleOverridesNoRivalAmongVaryingAmounts` in `internal/bench`.
