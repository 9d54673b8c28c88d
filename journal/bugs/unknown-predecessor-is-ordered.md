# An amendment that got `409 unknown_predecessor` was admitted later

**Found by** a lead of an earlier tester.

**Cause.** The client had signed it behind its predecessor, which an entry node withheld and whose caller left. It signed again without that predecessor, and took the refusal of that copy for final. The node could still order the first two.

**Fix.** If a submission was signed with two different heads, that refusal is `503`. The retry gets a final answer.

**Test.** `TestUnknownPredecessorIsNoRefusalWhileASignedCopyCanFollowThatPredecessor` in `client`.
