# After a restore, no replica could vote on a waiting commit

**Found by** the review of version 5, by a model (KB13).

**Symptom.** The commit waited until the release timeout paid it without the missing ballots.

**Cause.** A late ballot took its claim only from the audit log, which a restore does not refill.

**Fix.** The node reads a missing claim from the buckets, verified against its certified record, and repeats a failed read every two minutes. An abort whose claim is lost takes it from its retry.

**Cost.** The search for late ballots pauses during those reads, for at most 30 s for 256 claims. A claim that was lost with the disks before it reached a bucket still gets no ballot.

**Test.** `TestRestoredReplicasVoteOnWaitingCommitsWithTheArchivedClaims`.
