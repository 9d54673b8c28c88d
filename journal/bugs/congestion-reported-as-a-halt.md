# A node on congested links reported a halt

**Symptom.** On links of 300 kbit/s, 3 of 13 healthy nodes logged `the node is halted` with `this node's log lacks certified records`, and then resumed by themselves.
The message says to check the connections first, and then refers to "Restore the whole cluster".

**Cause.** A node reports this once it has been behind a certified checkpoint for 5 s without progress, while it reaches at least 4 peers and at most 4 of them hold further records.
It counts only the peers whose last status is at most 3 s old. The logs show connections failing on timeouts during the reports. They do not show the statuses; the test reproduces the report by delaying them.

| Option, not built | Why not |
|---|---|
| Count the last status of a silent peer | A holder that has been destroyed would hide the loss. |
| Report only while a quorum is reachable | The survivors of a loss of 5 or more nodes would not report it. |
| A longer timeout | It delays every real report, and a slower link exceeds it again. |

**Effect.** A false error and `quorate_halted` of 1. The report is not stored, and ends when the log grows.

**Test.** `TestReplicaOnCongestedLinksReportsNoLoss` in `internal/core/replica/forkdetection` failed before the fix.

**Fix.** The report rested on the absence of holders, which silence also produces. It now needs evidence: 5 nodes, the reporting one included, that lack the
records, so that one of them is a signer. A reachable holder no longer counts toward that number. The 9 nodes that an acceptance needs still see each other.
The run at 300 kbit/s was not repeated.

**A starting node.** It counted a holder only once that had confirmed its log. Delayed confirmations thus caused the same report after 5 s, and after 20 s the claim
that its log had diverged. Again silence counted as evidence. A history report now also names the peers whose logs have failed the comparison, and a holder counts
until it says so. The timer of 20 s is gone, so a real divergence is named after 5 s. `TestStartingReplicaHaltsOnlyOnceItsHoldersHaveComparedTheLogs` failed before this fix.

**What remains.** Five nodes that all lag, and hear no status from the others, cannot tell that from a loss. `TestLaggingReplicasThatHearOnlyEachOtherReportNoLoss` is its expected failure. Holders of the release `11656d35` never report a failed comparison,
so during a rolling upgrade a node of a forked log stays unready without naming the cause.
