# An update replaced a slot with a poorer one

**Found by** the archive, recording and leads testers (archive-3, archive-4, recording-1, recording-2, leads-8, leads-17).

**Symptom.** A bucket that returned with an earlier state, or lost its policy object, was rewritten without the rationales of 10 s of claims, or without late votes. An erasure in the pack then deleted the index versions with the only keys. A copied slot lost its `lost_voters`.

**Cause.** A slot was reset from one source, the other bucket was read only for an absent slot, and any slot with extents counted as a replacement.

**Fix.** [An update is the union of all sources](../archive-slots.md). A policy is repaired by itself. An index version stays while it may hold more than the current slot. Nodes read the union of the buckets.

**Cost.** Adding a late vote reads the slot. An audit that lacks a vote or a rationale reads both buckets.

**Test.** `TestAStaleBucketGains…`, `TestADamagedPolicyIsRepairedByItself`, `TestAPoorerRepairKeepsTheKeysOfTheMissingPart`, `TestACopiedSlotKeepsItsLostVoters` and `TestAnIndexVersionIsKeptUnless…` in `internal/archive/archiver`; `TestReadsUniteTheBuckets…` in `internal/node/eviction`.
