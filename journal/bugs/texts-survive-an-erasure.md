# Some texts survived an erasure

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

## A reply whose vote was not counted

Its author crashed after the dispersal, or the attempt closed before the vote was ordered, so nothing linked the reply to the history. [Tags in the segments](../reply-tags.md) do so now.

## A vote in an entry that is corrupt on every node

The erasure of that vote's history stayed pending, because the unreadable bytes locate its reply. A test met this in 1 of 36 runs, and was changed to avoid it.
The tag now locates the reply, and the erasure completes once no peer has supplied the entry for `eviction_delay`, as it does beside a missing entry.
That test has its claim again, and `TestErasureCompletesAlthoughOneOfItsVotesHasNoIntactCopy` forces the case.

An erasure still stays pending, with its alert, if such an entry holds the history's own claim, tally or late vote. The text is then still on the disks, and the bytes around it may be all that is left of other claims.
`TestErasureCompletesWithACorruptEntryOfItsHistory` is expected to fail for the claim and the tally.

## Limits

### The claim digest has no salt

It covers the ID, the attempt, the terms, the narrative's digest and the declared facts. Records publish all but the last two, so one guess costs two hashes.
Free text cannot be recovered. A narrative from a template can, together with its facts, if few parts vary: a name from a list of a million and a day of one year are 4 × 10⁸ guesses.
A salt that the nodes choose would change the documented digest, and the holder of a claim could no longer match it to a certificate. A submitter can salt a claim today, with 128 random bits in its narrative, and must keep them for a resubmission.
