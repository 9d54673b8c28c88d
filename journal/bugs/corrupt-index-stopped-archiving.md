# One corrupt index stopped the archiving of new claims

**Found by** the archive tester as a lead, and shown by the leads tester (leads-9).

**Symptom.** After an erasure in a pack with a truncated index, the recent cursor stopped, and a loss of all disks took 45 s of claims.

**Cause.** A failed follow-up in an old pack failed the step, and nothing could replace a corrupt index.

**Fix.** The recent cursor leaves failed follow-ups to the complete one. [A corrupt index is rebuilt](../archive-slots.md) if that loses nothing, and is otherwise reported and passed.

**Cost.** An erasure in a pack that cannot be rebuilt waits for the operator; `archive verify` and `QuorateArchiverFailing` report it.

**Test.** `TestACorruptIndexStopsNoCursorAndIsReplacedOnlyInFull` in `internal/archive/archiver`.
