# The three hours of retention were never measured

**Found by** a model's review of the journal.

**Symptom.** The promise that no file holds dropped data after three hours was derived from the snapshots of an idle committee.

**Result.** On virtual time, an idle committee of four with production parameters prunes a snapshot after 40 minutes, and retention deletes its rows then. The final erasure
follows 90 minutes later, so the sum is 130 minutes. On four idle processes, the shard files were gone at the first search after the command. The whole three hours were not run on real processes.

The promise was false in three cases, which are fixed: [a clock that is ahead, a failed deletion](rationales-outlive-retention.md) and [frequent restarts](restarts-prevent-pruning.md).

**Limit.** A vocabulary lives for 6 hours, so it can hold single words of rationales from before the horizon. Later rationales cannot be read without it, and their votes fix their segments.

**Tests.** `TestIdleCommitteePrunesASnapshotWithinNinetyMinutes`, and `TestRetentionLeavesNoNarrativeInAnyFile` for the files under load.
