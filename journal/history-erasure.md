# Erasing one history

**Problem.** Retention deleted only a prefix of the audit log and of the shard files. One history's text lay in places that it shares with others:
a signed batch inside a hash chain, compressed and erasure-coded segments, compression dictionaries, Pebble's files, and the certified record of a note.
The only way to reach the bytes was a pass over the whole store.

## The audit log

| Option | Result |
|---|---|
| Encrypt each claim with a key of its history | Not built for nodes. Every node needs the key to vote, so the key has the same problem as the text, and existing data has no key. |
| Rewrite the entry, and let f+1 peers vouch for it | Used only for entries from before rules version 5. A restore from one surviving disk could not pass such an entry. |
| Let the chain cover each text through a digest | Chosen. One peer proves an entry. An absent text is accepted if the log has its erasure, and an import drops the texts that it has. |

A retained batch used to keep its refused submissions too, which no tally locates. From rules version 5 the entry holds only the accepted ones. A claim that
the waiting line returns is accepted and has no tally, so it gets an entry of its own.

A note's salt is the hash of the client's signature. A salt in the request would have needed a new member and knowledge of the active rules.
The ledger cannot compare the note of a repeated request, because the salt is not replicated state, so the client does.

The claim digest has no salt. With one, a resubmission through another gateway could not be recognized as a duplicate, and a holder of a claim could not match it to a certificate.

A late vote repeats the claim's facts, so that a node can check it without the claim. The first version overlooked that, and left them in one entry for each
late voter. The signed item is now a text of its entry too. Its digest is its Merkle leaf hash, so the other votes of the block stay provable.

## Segments

| Option | Result |
|---|---|
| Code the remaining replies again with k = f+1 | Rejected on paper. Two erasures in one segment give the holders three versions, of which none may have k shards. |
| Give every holder the whole remainder (k = 1) | Chosen. It stores 13 times instead of 2.6 times the remainder, for those segments only. Listing, repair and retention needed no change. |

A tombstone makes the rewrite idempotent, so that an equal reply to another claim survives a repetition.
The first run on processes logged a false `a shard is unreadable`: a read had looked up a record just before its erasure. Such a holder would also
have answered that it has no shard, so the read now looks the record up again.

The first version deleted a shard whenever a quorum could not rebuild its segment. A review showed that this happens for a time during the rewrite itself.
A holder now deletes it only if all voters have answered, none with a rewritten shard. Otherwise the erasure stays pending.

A dictionary cannot be rewritten without the segments of six hours, so it now takes only tokens that four replies share.

| Compression ratio of one simulated reply of 20 KB | All tokens | Shared tokens |
|---|---|---|
| Sample of 50 replies | 2.67 | 2.36 |
| Sample of 200 replies | 2.79 | 2.61 |

The sample therefore grew from 1 to 4 MiB, which leaves a loss of 2%. A build takes 35 ms. Without a dictionary the ratio is 1.88.

## The store

Pebble gives up a deleted value only by rewriting blob files, after a scan of all rows that guards against its panic on a corrupt one. So no text may enter
Pebble: the least size for a value file fell from 4 KiB to 192 bytes. A commit records the reference of each value that it replaces, and the lowest
key and the length of each value file. An erasure then zeroes exactly those bytes. A range deletion ends the current value file, which replaces the second pass after 90 minutes.

Erasing one replaced value takes 0.1 to 0.8 ms in a store of 10,000 rows, and 0.4 to 0.7 ms in one of 2 million (on tmpfs). The audit log grows by about
60 bytes a claim. `BenchmarkExecute` with 4,000 open tallies took 74 to 76 µs a claim without these changes and 71 to 83 µs with them, on a shared machine.

## A run on 13 processes

The previous release decided 600 claims, and the nodes were upgraded and decided 600 more. Three erasures, two of them of old claims, each ended
on 12 nodes about 1 s after the command. The 13th was down, and another node was wiped afterward. Once 15 further erasures had forced the snapshots that prune the block log,
no file held a marker from the three narratives. With four nodes stopped, all 1,182 other audits had every rationale.

## Buckets

An erasure deletes the earlier versions of an index. If that index had been deleted by mistake after eviction, those versions held the only keys of up to 255
other claims: a test on SeaweedFS lost 9 of 9. Skipping every index with a lost claim would never complete an erasure after the loss of all disks, so the
archiver reads each version, and keeps only one with keys that the current index lacks.

A directory bucket wrote through temporary files with random names, so a killed archiver left keys for good. Each directory now has one, which the next write replaces.

## Legal holds

The audit log can only lose a prefix, because a back-fill follows the chain backward. A hold therefore limits the horizon. Erasing the histories after a held one
singly would lift that limit, at the price of rewriting every segment that they share.

`set-retention` names the hold, and an alert fires once it leaves the horizon less than a month. The horizon could pass a held history that only the buckets hold, because an archiver drops
single slots. That is not built: eviction is not replicated state, so the ledger cannot know that no node has the only copy.

## Not solved

[The evidence against a faulty replica and the claim digest](bugs/texts-survive-an-erasure.md) survive an erasure.
