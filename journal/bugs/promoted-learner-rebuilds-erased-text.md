# A promoted learner rebuilt the shards of erased replies

**Found by** an independent model tester of leads (leads-14).

**Symptom.** The new voter kept 11 KiB that the others had erased.

**Cause.** A learner completed an erasure at once, and rebuilt from voters that had not rewritten their shards yet.

**Fix.** A learner keeps its erasures in the store, and repeats them as a voter.

**Cost.** A promoted node repeats every erasure, as a node with an empty disk does, and a learner repeats them at each start.

**Test.** `TestPromotionReopensTheErasuresOfALearner`.
