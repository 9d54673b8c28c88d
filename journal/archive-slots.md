# A slot only gains evidence

## Problem

The archiver of `61b2c117` replaced a slot with whatever one source had, and a slot did not say what it lacked. Testers lost rationales and late votes
with no fault at all (a bucket that leaves the list and returns), and `archive verify` passed afterwards. One faulty replica could put unverified bytes into both buckets.
Four places each had their own idea of "complete": the cursor, the scrub, eviction and `verify`. `set-archive` had none.

## Design

**One definition.** `Slot.CheckComplete(expected)` in `internal/archive/evidence_check.go` says whether a slot has the claim and a closed tally with every expected vote.
`expected` comes from outside the bucket: the ballots of `late_ballots` records, and the masks and the late votes' digest of an honest node or of f+1 nodes.
`DescribeBundle` derives a slot from content, and `SealedAudit.CheckEvidence` applies the same function to that. The cursors and the quick scrub judge the index;
the read-back scrub, eviction, `archive verify` and `set-archive` judge the content.

**One update.** `updateSlots` forms the union of the slot's own content, the nodes and the other buckets (`MergeCopies`), verifies it, and appends the difference as an extent.
It rewrites a slot only if that is damaged. If the union then lacks anything that the slot had listed, the old keys stay in `unreadable_extents`, and a restored part is merged again.
An edit's depth says which sources it reads:

| Depth | Used by | Adds |
|---|---|---|
| recent | the recent cursor | only the nodes, so no bucket waits for another; it records no loss |
| complete | the complete cursor | the other buckets, for any gap; it waits if one fails and a loss would follow |
| scrub | 256 indexes in 10 s, at most 4 repairs | asks the nodes again for absent rationales, and every node for a lost claim |
| read-back | 1 pack in 10 s | verifies the content |

Fetching (`slot_sources.go`) is separate from storing (`applyUpdate`), and a fetched bundle depends only on the agreed state, not on the bucket. A [cache that serves both buckets](archiver-throughput.md) lies between them.

**Only covered parts.** Rationales come only from segments, by their signed digest and within `MaxReplyBytes`. A resolution's bundle is its claim and note. A closed tally's late votes must have the digest on which f+1 nodes agree.
The late votes of an open tally have only their author's signature and a size bound; the close replaces a wrong one.
Readers apply the same bounds, so an oversized rationale or a padded resolution of an old archive is harmless without a rewrite.

**A loss is a status.** A node answers `DataLoss` with a fixed message if every bucket lists the slot as lost. A client needs a quorum that lacks the data, and f+1 such answers, for `ErrLost`.
It matches `ErrDropped`, so every caller that skips deleted text skips lost text.

**Format.** Three members were added to a slot: `missing_rationales`, `late_votes_digest` and `unreadable_extents`. The format version stays 1, because old readers ignore them.
A slot without `missing_rationales` counts as unknown, so the scrub reads each old slot once, about 100 a second. Deleting `evidence-complete.json` does that at full speed.
An old archiver that rewrites an index drops the members, which only causes another reading.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Missing rationales | A mask for first and one for second ballots | One mask of replicas, as the review proposed. Two buckets could then have equal masks and different texts. |
| Identity of late votes | A digest in `EvidenceState`, and the answers in `late_ballots` | Only the log: it names no late vote of a confirmed commit, and no rationale digest. Bundles from f+1 nodes: five downloads instead of one. |
| Does the complete cursor read content back? | No; eviction and the scrub do | Yes: it would decode every claim a second time for each bucket, and eviction does not rely on the cursor. |
| Damaged slot with a poorer source | Store the poorer copy and keep the old keys | Leave it unreadable, which denies the claim and the votes. Overwrite it, which was the bug. |
| Corrupt index | Replace it only if no slot has a gap, or the other bucket has that slot; otherwise report it and let the cursors pass | Keep a copy of the corrupt bytes, which could hold erased keys. |
| Signed indexes (KB5) | Compare with the other bucket, the nodes and the log | A signature: the archiver's key is as exposed as its bucket credentials, and an old signed index would still pass. |
| Missing rationales in `verify` | More than f authors is a loss | Any, which one faulty replica could cause for every claim. None, which passed the loss of all 13. |
| Export line | `"lost": true` beside `"dropped": true` | `lost` alone, which programs that know only `dropped` would take for a missing claim. |

A wrong guess: closed tallies do not store the digests of their items, so a node opens the blocks of the late votes for each state. They are in its block cache, because neighbors share them.
The first repair of a policy rewrote every slot of the pack and reported the evicted ones as unrepairable until the next scrub; a policy is now stored by itself.

## Measurements

`quorate bench scenarios/capacity.yaml --rate 100 --duration 30s` with two temporary buckets on four vCPUs of a shared machine, in three alternating pairs.
The new build has the round's other changes too.

| | `61b2c117` | New |
|---|---|---|
| Archiver, CPU ms a claim | 8.5, 7.4, 7.0 | 8.7, 8.6, 8.7 |
| Nodes, CPU ms a claim | 36.6, 35.4, 34.5 | 36.7, 35.3, 36.4 |
| p99 of the claims' lag in the archive, s | 19.7, 15.1, 16.2 | 22.4, 17.8, 20.9 |

The cause of the longer lag was not isolated. A guess is the read-back scrub, which holds the lock of its pack and does a fixed amount of work at any load.

Archives that `61b2c117` had damaged, after an upgrade of the real processes, one run each:

| Damage | Result |
|---|---|
| A returning bucket lacks 136 rationales | Repaired from the other bucket within 25 s |
| A slot of 52 extents makes both indexes unreadable | Rewritten; all 8 audits work |
| Oversized rationales, and a padded resolution | The audits and the note are readable |
| Forged late votes, whose originals are evicted | `archive verify` reports 8 lost claims, their audits answer `410`, and the export works |

## Limits

- With one bucket, whoever can write it can still remove up to f rationales of an evicted claim, or a late vote that no record names. Only the earlier versions undo that, and [reveal the first](bugs/scrub-missed-altered-evidence.md).
- The read-back scrub covers 2.2 million records a day, so it finds an altered object of a long history late. `archive verify` finds it at once.
- While f+1 nodes of `61b2c117` answer first, a state has no digest, and only the log and eviction check a late vote.
- A damaged slot of the old format with a withheld rationale keeps `unreadable_extents` and counts as lost, because nothing says what it held.
- Deleting a part of a versioned bucket leaves a version, but the archiver does not read versions. It keeps the index version that has the keys, and logs it.
