# One lost part kept the keys of claims that were erased later

**Found by** the tester of the redesigned archive.

**Symptom.** In a versioned bucket, the part with one evicted late ballot was lost. After the erasure of another claim of that pack, an earlier version of the index kept its keys.

**Cause.** The repair rewrote the slot's readable extent and kept only the key of the lost one. The earlier version thus had a key that the current slot lacked, and more evidence, so the archiver took it for the only copy.

**Fix.** A slot that has lost evidence keeps all its earlier keys until the loss is repaired.

**Cost.** The readable extents of such a slot are stored twice.

**Test.** `TestASlotThatHasLostOneExtentKeepsTheKeysOfAll` in `internal/archive/archiver`, with `TestAnIndexVersionIsKeptUnlessTheCurrentSlotHasAllItsEvidence`.
