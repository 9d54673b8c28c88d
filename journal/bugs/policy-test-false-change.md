# `policy test` reported a change for the unchanged policy

**Found by** an independent model tester of the commands.

**Symptom.** A held amendment was listed as becoming payable, if the export began within its history.

**Cause.** The total at the admission stood in for the total at the decision.

**Fix.** An unchanged outcome and amount keep their recorded hold. For a changed one in such a history, the hold remains an estimate.

**Cost.** None is known.

**Test.** `TestUnchangedPolicyChangesNoHoldInAPartialHistory` in `internal/cli/evaluation`.
