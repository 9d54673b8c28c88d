# A bucket that one faulty node invents blocked `accept-loss`

**Found by** a model tester of the operator's tools, in the code.

**Symptom.** The command waited until its timeout, with any flag, and named no node.

**Cause.** It waited for every bucket that a node reported as pending. One node's word must count, because only its `witness.json` may know of a move.

**Fix.** It waits only for a bucket that more than f nodes name. Another pending one counts as unread, so `--lost-bucket` applies. Each refusal for such a bucket names its replicas, and says to stop them if they have invented it.

**Test.** `TestBucketThatOneNodeInventsIsNeverPending`.
