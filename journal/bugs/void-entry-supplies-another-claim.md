# A void archive entry supplied another claim

**Found by** the model that fixed [the back-fill below a lost entry](lost-entry-stops-backfill.md), as a lead. A ledger test reproduced it; real processes were not tried.

**Symptom.** A node was restored from a backup whose void commits had admitted claims but added no record. After its state transfer, it offered a void claim as the input for its ballot on another claim. Audits read the same entry, but the client rejects such a bundle.

**Cause.** The back-fill finds void entries only when the hash chain reaches them, which is never below a lost entry. Until then, the locations in the transferred state point into them.

**Fix.** Each read of an archived claim checks its digest against the tally or the record. Another claim, or a missing item, counts as not yet fetched. An import also empties the cache of audited blocks.
Deleting the unconfirmed entries was rejected, because they may be valid and the only copy.

**Cost.** One SHA-256 of the narrative for each audit. Below a permanent gap, void ballots can still make that node's audit invalid, and the client then asks another node.

**Test.** `TestVoidArchiveEntrySuppliesNoClaim` in `internal/core/ledger`.
