# A restored peer of an earlier release counted as intact

**Found by** an independent model tester of the core fixes. The [rule for f restored disks](partial-halt-blocks-accept-loss.md) had introduced it.

**Symptom.** During a rolling upgrade, f upgraded nodes and one of the previous release lost their disks, and the holders of a decision stayed down. The nodes became ready, and a second gateway got a conflicting certificate.

**Cause.** The earlier release ends its cold start on a timeout, whatever its disk. Upgraded nodes took its next report for a proof, both in the count of restored disks and in that of running peers.

**Fix.** The rule for f restored disks is removed, and a peer that cannot report a restore never counts as running for a proof. It counts only toward a quorum of which no member reports a restore. That quorum shares f+1 signers with every certificate.

**Cost.** During an upgrade, a restored node with exactly 8 live peers halts if 4 or more of them run the earlier release. It resumes when a ninth starts.

**What that left open.** More than f nodes that were all restored under an earlier release can still continue with an old log. No fix exists at the upgraded nodes: they receive the same reports after a power loss with f dead nodes, from which they must recover unattended. The runbook now finishes the upgrade before a restore.

**Fix left to try.** None. Take a quorum of running nodes, of which f+1 run the earlier release, and f absent nodes. In one history, a power loss stopped all nodes at log L. In the other, those f+1 and the absent nodes certified a further record, and the f+1 were restored to L.
The earlier release records no restore, so each running node has the same state and gets the same messages in both, as long as no holder of that certificate connects. The nodes must continue unattended in the first history, and so also continue in the second.

**Tests.** `TestRunningPeerOfAnEarlierReleaseMayBeRestored` in `internal/core/replica/forkdetection`.

## Closed in version 5

The proof needs a release that must start beside peers that cannot report a restore. A rolling upgrade now starts from rules version 4, whose nodes report one, so the cold start ignores every report without a `log_root`.
The special count of such peers is gone. Nodes that were restored and then ran under the older release remain undetected restores, of which the guarantees allow f.
