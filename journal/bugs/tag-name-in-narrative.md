# "/think" in a narrative made valid replies ambiguous

**Found by** an independent model tester of the fixes to the model adapter.

**Symptom.** If the chat template opened the block of reasoning, a claim for a `Lenovo/ThinkPad` made the replica abstain.

**Cause.** The [check for a quoted closing tag](quoted-object-counted-as-answer.md) searched for the tag without its brackets. No release had it.

**Fix.** A closing bracket, an escape or a symbol outside ASCII must follow the name.

**Cost.** None.

**Test.** `TestQuotedClosingTagDoesNotMarkADenialAsReasoning`.
