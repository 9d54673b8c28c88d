# Two scrubs missed damage

**Found by** earlier reviews (KB4, KB5).

**Symptom.** While a node's audit log had a gap, it never fetched an entry that was damaged later. The archiver never noticed an altered tile, which fails a restore.

**Cause.** The node's pass did not end before the gap closed. The archiver checked only that tiles exist.

**Fix.** The node starts again daily and after a corrupt read, also beside a gap. The archiver verifies 16 bundles in each step, and replaces a tile that contradicts the bucket's own checkpoint.

**Cost.** Up to 4 MB of reads for each bucket every 10 s. A cycle takes 3 days for 100 million records.

**Tests.** `TestEntryWithoutAnIntactCopyBlocksNeitherRedundancyNorErasures` and `TestScrubReplacesAlteredTilesAndBackfillState`.
