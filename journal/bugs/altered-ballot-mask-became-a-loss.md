# One flipped bit in a ballot mask became a permanent loss

**Found by** the tester of the redesigned archive.

**Symptom.** After `"first":15` had become `"first":35` in one index, the archiver listed a vote of replica 5, which does not exist, as lost. `archive verify` then failed for good on a bucket that had everything.

**Cause.** `recordLostVoters` trusted the mask of a slot that it had found damaged.

**Fix.** The mask names no lost vote if the extents verify and have the slot's own `late_votes_digest`: the certificate covers the counted votes, and that digest the others. This needs neither the nodes nor another bucket. A bit outside the decision's membership never counts.

Rejected: clearing `lost_voters` whenever f+1 nodes describe the tally. After a restore, the log can name a vote that those nodes lack.

**Cost.** None. In a slot without a digest, such as one that was evicted before the upgrade, a bit of a member that never voted is still indistinguishable from a removed vote, and counts as one.

**Test.** `altered_slot_test.go` in `internal/archive/archiver`.
