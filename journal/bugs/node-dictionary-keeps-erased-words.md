# The words of an erased history stayed in the nodes' dictionaries

**Found by** an independent model tester of the operator's tools (operator-8).

**Symptom.** After the erasure of a history with five claims, the shard files yielded the claimant's name.

**Cause.** A dictionary takes the tokens of four replies, and the sample could have four of one history.

**Fix.** The sample has one reply of each history.

**Cost.** Existing dictionaries stay until eviction or retention passes them.

**Test.** `TestDictionaryHasNoWordOfASingleHistory` and `TestReplyToAnAmendmentIsASampleOfItsHistory`.
