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

**Tests.** `TestOnlyRationalesThatFaultyAuthorsCanWithholdMayBeAbsent`, and `TestEvictionWaitsForASilentHolderOfARationale`, which also has the expected failure.
