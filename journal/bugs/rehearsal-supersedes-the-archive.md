# A rehearsal of a restore could supersede the real archive

**Symptom.** A copy of a cluster has the original's keys and bucket URLs. After `accept-loss`, its archiver started a new generation in the real bucket, replaced the slots of the
original's later records, and deleted their parts. A restarted node of the original would have read that acceptance from the bucket. Without `accept-loss`, the copy could extend the real checkpoint with a fork.

**Cause.** Nothing told a copy from the original. A real restore and its rehearsal run the same commands on the same objects.

| Option | Why not |
|---|---|
| Refuse a generation that lacks archived records | An idle original has written nothing since the restore, and a copy needs no new generation. |
| A lease that expires | A copy would take the bucket whenever the original's archivers are down. |
| A new prefix for each restored cluster | Evicted claims exist only under the old one, and an erasure must write there. |
| **The bucket names the stores that own it** | Chosen. |

**Fix.** Each data directory has a random ID, which changes when the node finds it empty, restored or copied. `owner.json` has the generation and each voter's ID, and an archiver writes only while more than f of them match.
It follows the replacement of single disks. `quorate archiver take-over` changes the owner. A rehearsal may run that command too, so it first writes a challenge, and fails if an archiver of the owner removes that within 10 s, or if the cluster lacks archived records.

A node had also counted any certified checkpoint in a bucket for payments, up to its own size. A longer fork there released payments that no bucket held. It now compares the root with its log.

**Cost.** One GET a second for each archiver, bucket and committee, and one more step of 10 s in a restore.

**Clones** of whole machines keep their store IDs (KB15). `owner.json` therefore also names the start time of each node's process. A new archiver that finds at most f of those sets a challenge
first, and writes nothing more if it is answered. Payments thus resume 10 s later after a restart of most nodes together with all archivers. A hardware ID was rejected, because that of a container changes at each start.
`TestCloneOfAllMachinesWritesOnlyAChallengeBesideTheOriginal` covers it.

**Limits.** A copy that is [marked as a rehearsal](rehearsal-bucket-halts-the-original.md) never gets the bucket. An unmarked copy or clone gets the bucket if the original's archivers are all down and it has archived nothing that the copy lacks. The bucket and the copy then see exactly what they would after a real loss,
so no check can refuse one and allow the other. The same holds for a clone of the machines' memory.

**Tests.** `TestRestoredClusterWritesNothingBeforeATakeover`, `TestCopiedClusterWritesNothingInTheSameGeneration`, `TestTakeoverKeepsTheRecordsThatTheOriginalHasArchivedSince`,
`TestTakeoverFailsWhileAnArchiverOfTheOwnerRuns` and `TestOnlyAPrefixOfTheNodesLogReleasesPayments`.
