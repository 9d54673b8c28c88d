# A restored peer of an earlier release counted as intact

**Found by** an independent model tester of the core fixes. The [rule for f restored disks](bug-partial-halt-blocks-accept-loss.md) had introduced it.

**Symptom.** During a rolling upgrade, f upgraded nodes and one of the previous release lost their disks, and the holders of a decision stayed down. The nodes became ready, and a second gateway got a conflicting certificate.

**Cause.** The earlier release ends its cold start on a timeout, whatever its disk. Upgraded nodes took its next report for a proof, both in the count of restored disks and in that of running peers.

**Fix.** A peer that cannot report a restore always counts as restored in the first, and never counts in the second. It counts only toward a quorum of which no member reports a restore. That quorum shares f+1 signers with every certificate.

An upgrade of the restored node would hide the restore again, because the earlier release has written its new store. An upgraded node therefore marks and reports its store as inherited until it is first ready, and counts in the same way.

**Cost.** During an upgrade, a restored node with exactly 8 live peers halts if 4 or more of them have not been ready under this release. It resumes when a ninth starts.

**Still open.** More than f nodes that were all restored under an earlier release can still continue with an old log. No fix exists at the upgraded nodes: they receive the same reports after a power loss with f dead nodes, from which they must recover unattended. The runbook now finishes the upgrade before a restore.

**Tests.** `TestStartingPeerOfAnEarlierReleaseMayBeRestored` and `TestRunningPeerOfAnEarlierReleaseMayBeRestored` in `internal/core/replica`, and `TestUnmarkedStoreStaysInheritedAcrossRestarts` in `internal/node`. `TestMoreThanFRestoredPeersOfAnEarlierReleaseHaltTheColdStart` is expected to fail.
