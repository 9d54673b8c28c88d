# Some texts survive an erasure (partly open)

**Found by** a model that read the erasure and had not written it.

## Fixed

| Survivor | Cause | Fix | Test |
|---|---|---|---|
| Shards just after an eviction's cutoff | The eviction had deleted the votes that locate them. An idle committee never evicts again. | A segment's number leads the ledger's time by at most `timing.MaxSegmentLead`, so a node keeps that much more of the audit log than of the shards. | `TestErasureLocatesEveryRationaleThatAnEvictionHasLeft` |
| The facts and the reply of a late vote on an evicted claim | The search stopped at the deleted tally. | It continues with the late votes. | `TestErasureRemovesALateVoteOnAnEvictedClaim` |
| Up to 191 bytes of an open claim's facts | The last chunk of a snapshot of over 1 MiB could be too short for a value file, and entered Pebble's files. | Every chunk goes to a value file. | `TestShortLastChunkOfASnapshotIsErased` |
| A claim in an export | Its batch came from one node, which lagged or was faulty. | Beside each round of batches, one request asks a quorum which of their histories are erased. It costs a claim's ID and two bytes for each node. | `TestExportOmitsAnErasedClaimThatANodeStillSupplies` |

A claim or a note can be shorter than 192 bytes, but its audit log entry cannot. That entry has four digests and a signature.

## The text in an exclusion record stays

The evidence of a failed check has the claim's declared facts and the digest of its narrative. A verifier needs them to run the checker.
All evidence with a vote also has the signed item, because the signature covers its hash. A late vote repeats the facts there, and its author can copy any text into a member such as `model_name`.
It takes a faulty replica.

| Option | Result |
|---|---|
| Keep only the facts that the failed rule reads | Unverifiable. The subject covers the facts as one string at the end of a SHA-256 input, so without all of them not even the terms are proved. |
| The same, with a salted Merkle root of the facts in the subject | Changes the subject, and so the decision record and every verifier. The facts that the rule reads and the signed item remain. |
| Discard the vote of a claim with facts, and exclude nobody | A deployment that declares facts would never exclude for a failed check. An equivocation still holds the items. |
| Keep the evidence in an erasable text | The only option that removes all of it. The exclusion is then provable only until the erasure. |

In the last design, the record has the replica, the kind, the claim ID, the block headers and a salted digest of the evidence. The evidence is a text of an audit log entry, as a note is, and the archive
stores it under the history's key. A node attaches it to the event, and a verifier reports an event without it as certified but not proved. An accusation names only a subject, so the ledger must first find its history, and may find none.

That conflicts with the promise that every exclusion has evidence that verifies offline: an admin could erase the proof, and only the certificate would remain.
That promise ranks higher, so the evidence stays, and is bounded and reported instead:

- Rules version 6 neither counts nor takes as evidence a vote with over 2 KiB of its author's choice. The limit was 16 KiB for a vote, and about 96 KiB for a replica that accused itself. An honest vote has at most 1.6 KB.
  A replica that pads its vote escapes exclusion, and gains nothing that silence would not give it.
- `erase-history` lists each exclusion record with the history's facts or with signed votes, and everything else that remains.

**Tests.** `TestVoteWithMoreTextThanAnHonestOneIsNeitherCountedNorEvidence`, `TestErasureKeepsTheEvidenceOfAFailedCheckVerifiable` and `TestErasureReportNamesTheRecordsThatKeepText`. They replace two expected failures that demanded the removal of the evidence.

## Open

The designs below are on paper. None is built or measured.

### A reply whose vote was not counted

Its author crashed after the dispersal, or the attempt closed during the dispersal or before the vote was ordered. Nothing links the reply to the history.
It stays until eviction or retention passes it, which takes about `eviction_delay` with two buckets and new claims. It never reaches a bucket.
The same holds for a reply whose vote no node has an intact copy of. Expected to fail: `TestErasureLocatesAReplyWhoseVoteWasNotCounted`.

| Option | Result |
|---|---|
| Erase every reply that no vote names | A node with a gap in its audit log would destroy voted ones. |
| Keep uncounted votes in the audit log | Passes that test, but misses a crash and a canceled dispersal, which leave no vote. A faulty replica could add rows for any subject. |
| The author logs each reply and asks the holders to erase it | Costs an fsync before each dispersal, and fails with the author's disk or its removal. |
| Tag each reply inside its segment | Every node downloads all segments from the history's open time, which lasts days for a claim in the review queue. |
| Also copy the tags to each shard | A holder finds the segments in its own index. This is the design to build. |

1. A segment gets one more element, with the subject and the digest of each reply. Readers find a reply by its digest, so they ignore it. Only this element, which the root covers, may cause a removal.
2. A shard gets a short prefix of each subject, and the index keeps them in the segment's one row. A row for each reply would be 58,000 writes a second on every node at 4,500 claims a second.
   Repair and a rewrite derive the prefixes from the segment. Authors send them only under rules version 5, because an earlier release refuses a shard with over 512 bytes of metadata.
3. The eraser scans the rows from the history's submission to `timing.MaxSegmentLead` after its last attempt closed, and passes the matches to `EraseReplies`.
4. A holder that lacked a shard at that time has not seen its tags. So each later delivery or repair must be compared with the erased subjects, also one from an author that returns from a partition.

Steps 2 and 4 change the stored format and the path of every vote, so they need the throughput and fault runs again. The test must then move to a node, because the ledger will still not locate the reply.

### A vote in an entry that is corrupt on every node

The erasure of that vote's history stays pending, with its alert, because the unreadable bytes may hold or locate its text. Other histories are unaffected.
A test that erased a claim from just before the damaged one met this in 1 of 36 runs.

### The claim digest has no salt

It covers the ID, the attempt, the terms, the narrative's digest and the declared facts. Records publish all but the last two, so one guess costs two hashes.
Free text cannot be recovered. A narrative from a template can, together with its facts, if few parts vary: a name from a list of a million and a day of one year are 4 × 10⁸ guesses.
A salt that the nodes choose would change the documented digest, and the holder of a claim could no longer match it to a certificate. A submitter can salt a claim today, with 128 random bits in its narrative, and must keep them for a resubmission.
