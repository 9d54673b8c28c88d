# A new required fact barred adjusters from overturning earlier commits

**Found by** an independent model tester of the runbooks (case walkthrough-3).

**Symptom.** The overturn got `400` without the fact, and `403` with it, so a wrong payment stayed.

**Cause.** A token without `submit` must repeat the facts of a claim of the history, and an overturn had to pass the current policy.

**Fix.** Under rules version 6, an overturn that repeats such a claim, and whose facts the current policy refuses, is checked under the policy of that claim, as an own answer is. Its record names that policy.
Letting the adjuster add the fact was rejected: facts decide what the rules allow, so the token could then raise its own limit.

**Test.** `TestCommitFromBeforeARequiredFactCanBeOverturned`.
