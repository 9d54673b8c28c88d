# A faulty author prevented its own removal

**Found by** an independent model tester with a patched replica (faulty-7).

**Symptom.** It gave the shards of a voted reply to f voters and was stopped. Every change of the voters was then refused.

**Cause.** The others stayed below progress 1 while its shard might complete the segment.

**Fix.** Such segments of at most f authors do not prevent a verification. See [the design](../shards-at-voter-changes.md).

**Cost.** With more than f faults, removing stopped voters can give up an unreadable segment that they could have completed.

**Test.** `TestSegmentsOfAtMostFAuthorsMayDependOnStoppedHolders`.
