# Narratives in the shared blocks of format 2 survived an erasure

**Found by** a model tester who erased histories of each release.

**Symptom.** Half of the erased histories that `4aa2214` had written stayed in `data/store/*.blob` on every node, with `quorate_pending_erasures` at 0.

**Cause.** Format 2 stored a whole block of consensus before it knew which items take effect. An erasure deleted such a shared block only through an entry that a record locates.
A block can hold items that its entry omits, or have no entry that names it.

**Fix.** The first erasure copies the archived items into their entries, 32 entries at a time, and then deletes all shared blocks. The entries keep their digests, so nothing replicated changes.
An unreadable entry or block postpones the erasure, and keeps the later blocks. A reader that misses a block reads the entry again.

| Option | Why not |
|---|---|
| Delete only the blocks with the history's ID | No index leads from a block to its entry, so each erasure would read all blocks and all old entries. |

**Cost.** Each node rewrites the blocks of format 2 once. Any other store needs one empty scan for each erasure.

**Limits.** An erasure that an earlier release has completed loses these copies at the next one. A corrupt entry that no peer can replace keeps the blocks, and no erasure waits for it.

**Tests.** `TestErasureDeletesTheSharedBlocksOfFormat2` on the released store, and `TestUnshareBlocks…` in `internal/core/ledger`.
