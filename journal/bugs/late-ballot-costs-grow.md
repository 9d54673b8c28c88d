# The cost of a late ballot grew with its batch and its backlog

**Found by** an independent model tester (the first row), and the profiles and logs of the target load on 13 machines.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Archiving a claim with late votes cost 7 nodes 6.4 to 8.2 ms, and reads took 1.9 s. | Each lookup decoded the locations of all late votes of a commit. | The last 128 such entries stay decoded: 2.4 ms. Comparing each hit with the stored bytes was tried first, and cost 37 µs for the read. | `TestLookupOfALateVoteDoesNotDecodeTheOthersOfItsCommit` |
| Executors lagged by 4 to 6 s, with 40% of their time in `decodePack`. | The ballots in flight spanned more packs than the cache held, so most reviews decoded a pack. | A miss caches all open decisions of its pack, until they close. | `TestOpenDecisionsInAnyOrderDecodeEachPackOnce` |
| After a snapshot, late ballots waited for an archive that lagged. | Each claim in the audit log's gap was read from a bucket, 16 at a time. Each response of the back-fill also reread all open tallies, and restarted the search of the backlog. | While peers supply the gap, the search remembers the steps that met it, and repeats only the newest. | `TestLateBallotsFollowTheBackfillWithoutRepeatingTheSearch` |

**Cost.** Up to 40 MB during a drain. The commits inside a gap are finalized newest first.
