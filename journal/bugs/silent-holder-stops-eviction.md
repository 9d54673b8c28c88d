# A silent holder: first a lost rationale, now a stop of eviction

**Found by** the tester with a faulty replica (faulty-2).

**Symptom.** An honest author was down, another honest node had missed its shards, and a liar denied its own. The nodes evicted, and all 8 rationales were lost although no disk was.

**Cause.** The read-back took any f authors with unreachable rationales for faulty. A faulty author that gives f holders a shard and then stays silent looks exactly the same.

**Fix.** Eviction waits until the rationale is archived, or until no silent holder could complete it.

**Still open.** Such a faulty author thus stops the eviction of all later claims. `QuorateEvictionBlocked` fires, and the log names the silent replicas. Replacing or removing them ends it, and no data is lost.

| Option | Why it was not built |
|---|---|
| Evict the claim, and keep only that segment's shards | Every holder needs a stored list of exceptions, also the silent one. An erasure finds a segment only through the votes, which would be gone, so erased text would stay. A faulty author could still keep all its shards on every disk. |
| Stop waiting for a holder that takes part in ordering | An honest one can be cut off from the readers alone, or have a hanging disk. |
| Let authors keep whole segments until they are archived | It adds about a third to the shards' disk use, and two faulty replicas could still stop eviction. |
| Stop waiting for the author alone, as an erasure does | That is the original loss: an honest author that is down, beside f liars, leaves only f shards. |
| Code with f data shards instead of f+1, so that no rationale needs its author | It adds a quarter to the shards and changes their format, and a second silent replica still stops eviction. |
| Keep all shards of that author, and evict the rest | It is the first option with a cutoff for each author, and an erasure would miss those shards too. |

**No check on today's messages can end the wait.** Let f honest holders show a shard, 2f deny one, and the author be silent. Either the author is honest, f holders missed the dispersal and f lie, or it is faulty and has sent only f shards.
The readers see the same in both runs, and in the first those f shards and the author's are the last copy. The vote cannot help by naming its holders, because a faulty author names f honest ones that then look like the liars.

That leaves two designs, and neither was attempted:

- **Keep the shards as exceptions.** Erasures now find replies by their tags, but cannot rewrite an unreadable segment, so erased text would stay. A holder that returns passes records without reading them, so it would have to learn the exceptions from peers that may lie.
  A change of the voters would miss them, and f faulty authors could still keep 31% of all shards for ever.
- **Order the holders' signed acknowledgements with the vote.** With n-f of them, f+1 honest holders have the segment, so only an honest one can delay eviction. Without them, the author is faulty. This ends the bug, and keeps no exceptions.
  In each vote they would add 9 × 64 bytes, or 7.5 KB to the 3.8 to 5.9 KB of a claim. One item for each segment is cheaper under load, and needs a rules version and a lookup in the audit log.

**Tests.** `TestOnlyRationalesThatFaultyAuthorsCanWithholdMayBeAbsent`, and `TestEvictionWaitsForASilentHolderOfARationale`, which also has the expected failure.
