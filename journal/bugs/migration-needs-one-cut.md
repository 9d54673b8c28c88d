# A faulty replica can fail the migration from format 1

**Found by** a model's review of the design.

**Symptom.** If the honest nodes stopped at different records, a replica that stays silent or splits its signatures leaves no quorum for one log. The nodes exit with their data unchanged.

**Cause.** Format 1 stored no certificates between snapshots, and this release cannot replay its blocks. Records that at most f nodes hold may therefore be a liar's, or may have a certificate that only a client holds.

**Why it stays.** Keeping those records trusts a liar, and dropping them can void a certificate. An option with which the operator names the cut was considered and not built: the operator has no more evidence than the nodes. Running the previous release without submissions brings all honest nodes to one cut, at which no f replicas can fail the migration.

**Failed attempts.** Two builds each migrated beside the silent peer. One let a node sign a shorter log than its own, and the other took the cut of a single node as genuine. Both failed
`TestRecordsOfOneNodeAreDroppedOnlyIfAQuorumLacksThem` and `TestRestoredQuorumDoesNotMigrateAShorterLog`, so they certify a log where only a refusal is safe.

**Fix left to try.** None with the evidence that this release can read. Let f nodes report record R, f+1 report a log without it, and f stay silent. If the silent nodes and one of the f+1 have signed R, which takes one liar, a client may hold its certificate, and R must stay.
If the f reporters lie, R must go. The other nodes receive the same messages in both cases, so only a refusal is right in both. A replay of the signed blocks of format 1 could separate them. That needs the consensus and ledger of that release, which the runbook has the operator run.

**The wait for absent nodes** decides no safety while at most f disks were restored, because a quorum of signatures then includes an honest holder of each certified record. Format 1 has no marker of a copied store. More restored disks are therefore detected only by `witness.json` from an earlier upgrade, by a peer that holds newer blocks, or by a client's checkpoint. Without those, they equal an upgrade with dead nodes.

**Test.** `TestNodesAtDifferentCutsRefuseToMigrateBesideASilentPeer` in `internal/migration` requires the refusal, and marks the missing migration as an expected failure.
