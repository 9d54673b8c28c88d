# After a restore, an erasure left a narrative on every node

**Found by** a model tester of the operator's tools.

**Symptom.** A claim was in flight when the nodes' data was backed up. After a restore from those backups and the archive, `erase-history` reported success, and the narrative stayed in every node's value files.

**Cause.** An erasure finds a claim through its closed tally, and took a missing one for an evicted one. A restore leaves a stored claim without a tally in two ways:
the kept records discard all open attempts, or the archived snapshot is newer than the backup, so that the tally is in a gap that no node can fill.

**Fix.**

- Under rules version 6, an accepted loss lists the discarded claims in the audit log, as the admission queue does for rejected ones, so a later node finds them too. The search for tagged replies starts at their time.
  Under version 5 each node writes only its own rows, which changes no digest.
- While the log has a gap, an erasure also reads the entries from the oldest claim that was open where the gap begins. It skips corrupt ones, because at first one of those kept every erasure pending.

A row for every claim would cover both, and was rejected because it adds a write to the main job.

**Limits.** Under rules version 5, the untagged replies on a discarded attempt stay until eviction or retention, and so does its claim on a node that fetches it later.

**Tests.** `TestErasureFindsTheClaimsThatKeptRecordsDiscard` and `TestErasureFindsTheClaimsWhoseTalliesAreInAGap`.
