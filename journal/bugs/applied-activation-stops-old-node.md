# An applied proposal stopped a running node

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node of an earlier release was down when `activate-rules` was proposed, and ran when it was applied. It stopped, without `--stop-old-nodes`.

**Cause.** Only the proposing command checked the running nodes.

**Fix.** `apply` repeats the check, unless the proposal was made with the flag.

**Cost.** Such a proposal has the member `stop_old_nodes`, which earlier releases reject.

**Test.** `TestApplyChecksThatRunningNodesSupportTheRules` in `internal/cli/admin`.
