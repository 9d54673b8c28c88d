# Some texts survive an erasure (partly open)

**Found by** a model that read the erasure and had not written it.

## Fixed

| Survivor | Cause | Fix | Test |
|---|---|---|---|
| Shards just after an eviction's cutoff | The eviction had deleted the votes that locate them. An idle committee never evicts again. | A segment's number leads the ledger's time by at most `timing.MaxSegmentLead`, so a node keeps that much more of the audit log than of the shards. | `TestErasureLocatesEveryRationaleThatAnEvictionHasLeft` |
| The facts and the reply of a late vote on an evicted claim | The search stopped at the deleted tally. | It continues with the late votes. | `TestErasureRemovesALateVoteOnAnEvictedClaim` |
| Up to 191 bytes of an open claim's facts | The last chunk of a snapshot of over 1 MiB could be too short for a value file, and entered Pebble's files. | Every chunk goes to a value file. | `TestShortLastChunkOfASnapshotIsErased` |

A claim or a note can be shorter than 192 bytes, but its audit log entry cannot. That entry has four digests and a signature.

## Open

**The facts in an exclusion record.** The evidence of a failed check has the claim's declared facts and the digest of its narrative. So has that of an equivocation with a late vote.
A verifier needs them to run the checker or to check the signature. Moving them to an erasable text would leave an exclusion that no certificate proves, and changes every verifier.
It takes a faulty replica, and affects one claim for each exclusion. Expected to fail: `TestErasureRemovesTheFactsInTheEvidenceOfAFailedCheck`.

**A reply whose vote was not counted.** Its author crashed after the dispersal, or the vote followed the end of a final tally. Nothing links the reply to the history.
It stays until eviction or retention passes it, which takes about `eviction_delay` with two buckets and new claims. It never reaches a bucket.
Erasing every reply that no vote names was rejected: a node with a gap in its audit log would destroy voted ones. A fix needs a tag for each reply in its segment.
The same holds for a reply whose vote no node has an intact copy of. Expected to fail: `TestErasureLocatesAReplyWhoseVoteWasNotCounted`.

**The claim digest has no salt.** It covers the ID, the attempt, the terms, the narrative's digest and the declared facts. Records publish all but the last two, so one guess costs two hashes.
Free text cannot be recovered. A narrative from a template can, together with its facts, if few parts vary: a name from a list of a million and a day of one year are 4 × 10⁸ guesses.
A salt that the nodes choose would change the documented digest, and the holder of a claim could no longer match it to a certificate. A submitter can salt a claim today, with 128 random bits in its narrative, and must keep them for a resubmission.
