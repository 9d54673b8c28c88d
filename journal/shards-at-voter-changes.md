# Shards at changes of the voters

## The problem

Independent testers lost rationales through four changes of the voters that `quorate admin` had accepted, and a faulty replica blocked its own removal.
The check took a node for a complete holder if its notification had no rebuild progress. That value

- omitted the last 30 to 60 s of votes, pending erasures and the code of the stored segments;
- was required of only f+1 voters, so f liars or one lost disk sufficed for a loss;
- stayed below 1 for as long as a stopped faulty author might complete a segment.

## The design

**Evidence.** `ClientService.VerifyShards` makes a voter wait for the log size that the admin has read, and then scan all votes without leaving any segment to its author.
It answers "verified" only with no pending erasure. No answer, also from an earlier release, counts as no shards. The command's sequence number voids it
if an erasure is ordered after the check, and `apply` runs the same check.

**Rule** (`shardlayout.Change.CheckLayout`). Let f' be the new fault limit, t the lower of the two, and k the data shards of a stored layout.

| Condition | Reason |
|---|---|
| f'+1+t voters that stay are verified | A reader needs f'+1 holders, and t may lie or lose their disks. |
| They hold k+t distinct shards | The rebuild can take hours. k suffices if all removed voters are stopped and a quorum is verified, because only the change regains the lost shards. |
| The new voters can hold k+t distinct shards | The tolerance afterwards. |
| k is n-f-1 for layout 0 if more than t verified voters store such a segment | t liars can neither hide nor invent the old code. |

**Faulty authors.** If a quorum answers and a segment cannot be rebuilt, its author is faulty or more than f nodes are. A voter may therefore be verified beside
such segments, and beside the erasures that wait for them, of at most f current voters. It also names each holder that has shown a rewritten copy of one,
and does not count for a change that removes that holder.

**Moves.** When a removal leaves a shard without a holder, a voter that duplicates another shard moves to it. It reads its store once, and rebuilds each misplaced shard.
In a layout with moves, readers take the index from a shard's proof, so both shards are usable meanwhile. A cluster that an earlier release left with duplicates
repairs itself at its next start. After a change, no earlier segment counts as in transit, so the rebuild begins at once instead of after 30 to 60 s.

## Options that were rejected

Only the chosen design was built. These were rejected by analysis.

| Option | Why not |
|---|---|
| More fields in the notification | They are as old as the last periodic scan. Waiting until one covers the command's start takes up to 60 s. |
| Infer the old code from the rules version in `cluster.json` | It refuses for ever, also when no such segment was ever stored. |
| Ignore only the authors that the change removes | A liar beside a lost site would block the swap of that site. |
| Refuse while any segment is lost | A liar's withheld reply counts as lost, so it would block every change. |
| Let removed nodes serve shards until the rebuild ends | A removed key must be worthless, and the guide has operators destroy it. |
| Refuse the removal that leaves duplicates | "Add a family, and later remove one" is the documented procedure. |
| Tie moves to rules version 6 | A membership does not know the rules of its epoch, and existing duplicates would stay. |

## Costs and limits

- A change needs 2f+1 upgraded voters, and a refusal can take 20 s. 4 voters can grow to 7 in one step, and no longer to 10. 13 cannot grow to 16 while 4 are down.
- A moved voter stores both shards until eviction or retention passes them. During a rolling upgrade, earlier releases ignore a moved shard.
- A segment that is sealed between the check and the change has only the n-f holders of its dispersal, less the removed ones, until the rebuild that follows the change.
