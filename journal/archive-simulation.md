# A seeded judge of the archive

## Problem

The archiver, eviction, `set-archive` and restore were redesigned separately, and each had tests of its own part. The losses of `61b2c117` lay between the parts.
`internal/sim/archivesim` runs them together. Its author wrote none of them.

## Harness

| Option | Cost of a seed | Verdict |
|---|---|---|
| `testcluster`, with sockets and the real clock | Not built. A run covers about 90 s of timers. | Too slow, and its timeouts would depend on the machine's load. |
| A fake source for the archiver, and a fake ledger for eviction | Not built. | It would omit the nodes, the client's quorums and `accept-loss`, where several bugs were. |
| **Whole nodes under `testing/synctest`** | 2.6 s of one core with 4 nodes, 20 to 30 s with 13 | Chosen. |

Nodes, Pebble, gRPC with TLS, clients, archivers, admin sessions and `restore` are the production code. TCP, the buckets and the models are replaced, and a hash replaces Ed25519.
That needed two process-wide replacements, `transport.ReplaceTCP` and `bucket.ReplaceOpener`, and another type for three locks: a wait for a `sync.Mutex` stops the virtual clock.
The profile of a run is flat. Raising the collector's target to 400% saved a fifth.

A seed fixes the layout, ten operations and their draws, **but not the schedule or the keys.** An operation whose precondition depends on the schedule waits for it, and every timeout is virtual.
Half of the seeds have f liars, who forge replies or withhold and corrupt shards, and claim to have verified everything. One in 20 crosses a pack's end, and one in 200 has 13 nodes.

## Model

The model holds the log, the payments that the feed has shown, and each claim, vote and rationale of an honest replica that a client has read. It decrypts buckets with the product's reader, and uses none of its completeness checks.

| Check | Requirement |
|---|---|
| eviction | An evicted decision is in two distinct stores, unless one was damaged or added after the nodes could have read it back. |
| set-archive | The kept store has all that the dropped one had, and evicted claims keep two stores. |
| readable, erased | A client can read again whatever it once read, unless it is deleted, and never an erased claim. |
| payments, restore | A complete feed and an accepted loss keep every shown payment, and whatever every bucket had. |
| bucket whole | After the faults end, every bucket gets all of that, and `archive verify` agrees with the model. |
| verify passes, verify fails | Six damaged copies of a whole bucket: it fails if the model finds a loss, and passes if the content is unchanged. |
| eviction resumes, take-over, and other waits | Each recovery ends within 5 virtual minutes. |

The fault assumption is that a store is destroyed only while the other one, or the nodes, should have its data. The loss of all disks may void what no bucket had.

## Results

On `61b2c117`, 28 of the 60 seeds from 100000 fail. The shim is the two replacements, a channel for the pack locks, and that release's calls for `restore`, `verify` and the admin's flags. A run ends at its first failed check.

| Check | Seeds | Cause |
|---|---|---|
| set-archive | 12 | 11 left evicted claims in one store, and 1 dropped the only copy. |
| eviction | 4 | Two URLs of one store passed for two copies. |
| verify passes | 4 | It passed a bucket that lacked a claim. |
| bucket whole | 3 | A bucket never regained its claims. |
| payments | 2 | An accepted loss voided a shown payment. |
| take-over, restore | 2 and 1 | The recovery did not finish. |

On the new code, the first 800 or so runs found four bugs, which are fixed:

- [`take-over` never finishes if both URLs lead to one bucket](bugs/takeover-of-aliased-bucket.md)
- [`set-archive` takes an alias for a new bucket](bugs/alias-passes-for-a-new-bucket.md)
- [A repaired slot counts as lost for good](bugs/repaired-slot-stays-lost.md)
- [`verify --extends` refuses a whole bucket after a change of keys](bugs/verify-extends-after-an-epoch.md)

After those fixes, 1,999 of the 2,000 fresh seeds from 100000 passed, in 28 minutes on four cores that also ran other tests. Seed 100690 was an error of the model, which deleted a tile that
an earlier generation also had. It passes with the corrected model; the others were not repeated.

The other early failures were errors of the model or the harness. An added node had the default `eviction_delay`; stalled models made the client refuse the load that eviction needs; a read of the log preceded a new horizon;
a bucket was deleted without the model's record of it; and a slot that was open at the loss of all disks is unreadable until `take-over`.

Four mutants in `scripts/check-mutants.sh` use scripts of this package, which do not depend on a seed's draws. Three restore a bug above, which the other tests had passed. The fourth lets eviction read only the last bucket, and passes all tests of `internal/node/eviction`.

## Not covered

Versioned buckets, the S3 and directory drivers, slow buckets, resolutions and their notes, several committees, rehearsals, rolling upgrades and the gateway's HTTP layer.
A crash keeps unsynced writes. Before the loss of all disks, a change of the voters reaches the buckets. The test repeats the library calls of `restore` and `archive verify`, and does not run their command lines.
A bucket that lacks up to f rationales, or a vote that no record names, may pass or fail `verify`.
