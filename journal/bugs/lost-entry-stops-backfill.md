# One lost archive entry kept all older ones from new disks

**Found by** an independent model tester of the operator's tools.

**Symptom.** Three of four nodes were restored, and one newer claim was corrupt on the surviving disk. No new disk then fetched any older claim, although its peers held them. After all disks had been replaced, their audits were gone.

**Cause.** The back-fill follows the hash chain from the newest entry, and only the lost entry holds the digest of its predecessor.

**Fix.** A peer that lacks an entry says where its gap begins. If a full rotation brings no entry and more than f peers lack it, the node asks below it. Once more than f peers, and so an honest one, have sent the same entry, it splits the gap there and follows the chain again. It keeps asking for the lost entry, and a newer gap always comes first.

**Cost.** A node with a permanent gap repeats this search, with one entry in each response.

**What remains.** Entries just below the lost one that at most f nodes hold are not copied, because nothing tells them from a liar's. The archive stays incomplete, so the all-clear does not come. The [survey of rationale shards](survey-stops-at-archive-gap.md) continues after the gap.

**Failed attempt.** A build that splits the gap at the entry of any one peer copied the sole holder's entries. In the simulation, one forged response then left the new disk with the forged entry and none of the 11 below it, although three peers held them.
The unchanged build fetched all 12 genuine entries in that run.

**Second failed attempt.** A build trusted one peer's entry only once every other peer had said that it lacks it, so that no honest copy could be displaced. The simulation had four replicas, of which three had new disks:

| The sole holder | Entries on each new disk, of 12 | After a further minute of genuine responses |
|---|---|---|
| is honest | 12 genuine | the same |
| sends another chain | 12 forged | the same, and none counts as missing |

Three honest nodes then agree on the forgery, so every later disk would trust it under the rule of more than f. By the code, an imported entry also writes the rows that locate tallies and votes, and its time can make retention delete all entries before it.
One faulty replica would thus corrupt the honest ones, whereas now the entries stay on their holder and the gap is reported. It was not kept.

**Fix left to try.** None for those entries in an existing archive: its certified state commits to them only through the lost entry, so a new disk cannot tell f honest holders from f liars with another chain.
An earlier certified snapshot has the digest of an earlier entry, but the nodes have deleted those snapshots.
A Merkle tree over the archive would protect later entries. It changes the replicated state and was not built.

**The audits can still be saved.** An archiver verifies each bundle against its certified decision, so it needs no chain. In one run with four nodes, three were wiped and a newer entry was corrupt on the fourth.
After `set-archive`, the buckets lacked only the corrupt claim, and the five oldest audits had all their votes with the sole holder stopped. So give such a cluster a bucket before replacing that disk.

**Tests.** `TestNewDisksFetchTheArchiveBelowALostEntry` in `internal/sim/clustersim`, and `TestGapIsSplitOnlyAtAnEntryOfMoreThanFPeers` in `internal/core/replica/statesync`. `TestSoleHolderCannotSupplyTheArchiveBelowALostEntry` covers the remaining case, as an expected failure.

**An assumption since version 5.** The case needs the loss of an entry on every node, which exceeds f. Blocks carry their authors' signatures, so a sole holder's could be verified one by one, but their indexes and the tally entries could not.
The missing all-clear is right there, because replacing the sole holder's disk would lose more audits.
