# Regained rationales were never archived

**Found by** the archive tester (archive-10).

**Symptom.** After shards were restored, no bucket got their rationales, and eviction stayed blocked.

**Cause.** A slot did not list its absent rationales, so an absence was final.

**Fix.** [The slot lists them](../archive-slots.md), and the scrub asks again until the claim is evicted.

**Cost.** Beside a replica that withholds its rationales, the scrub reads up to 4 packs of unevicted claims every 10 s.

**Test.** `TestRationalesThatTheNodesRegainAreArchived` in `internal/archive/archiver`.
