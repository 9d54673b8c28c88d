# `set-policy` refused the tier that blocks all large payouts

**Found by** an independent model tester of the ledger.

**Symptom.** `init` accepted a tier with more supporters than replicas, as documented, and every later `set-policy` that kept it failed.

**Cause.** The ledger had a check that `init` lacks.

**Fix.** Rules version 4 drops that check.

**Cost.** None is known.

**Test.** `TestRulesVersionSelectsTheChecksOfANewPolicy` in `internal/core/ledger`.
