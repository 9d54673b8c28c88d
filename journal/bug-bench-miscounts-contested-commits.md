# The benchmark counted a correct commit as contested

**Found by** an independent model tester of the decision rule.

**Symptom.** With `amount_jitter: 0.012`, `quorate bench` reported one `contested_commits` on a healthy cluster.

**Cause.** Its check measured agreement in both directions from one ballot. The rule uses a window above the lowest amount, and counts no rival that agrees with the median.

**Fix.** A claim counts as contested only if every window of nine has rivals that differ from its median. The check still does not call the rule. No decision changes.

**Test.** `TestRuleOverridesNoRivalAmongVaryingAmounts` in `internal/bench`.
