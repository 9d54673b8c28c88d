# A retry paid a row that a later row corrected

**Found by** an independent model tester of the fixes to the commands.

**Symptom.** The correction lacked `attempt`, and `--retry-aborted` made $8,500 of the mistyped row owed.

**Cause.** The [first pass](retry-preempts-corrected-row.md) compared only attempt numbers.

**Fix.** Two rows of one attempt with different content prevent its retry.

**Cost.** The first pass keeps a digest for each row.

**Test.** `TestRowWithOtherContentPreventsARetry` in `internal/cli/batch`.
