# A fact's column was dropped because of its punctuation

**Found by** an independent model tester of the commands.

**Symptom.** With `--ignore-unknown-columns`, the column `facts_prior_paid_cents` was skipped, and $4,325 was owed instead of $325.

**Cause.** Only the literal prefix `facts.` was recognized, although all other headings ignore punctuation.

**Fix.** The prefix is compared like the rest. An undeclared name after `facts.` or `facts_` is an error, and a heading such as `Facts of the loss`
remains an unknown column.

**Cost.** Any heading that begins with `facts` needs the policy.

**Test.** `TestFactHeadingMayHaveAnyPunctuation` in `internal/cli/batch`.
