# A node on congested links reported a halt

**Symptom.** On links of 300 kbit/s, 3 of 13 healthy nodes logged `the node is halted` with `this node's log lacks certified records`, and then resumed by themselves.
The message says to check the connections first, and then refers to "Restore the whole cluster".

**Cause.** A node reports this once it has been behind a certified checkpoint for 5 s without progress, while it reaches at least 4 peers and at most 4 of them hold further records.
It counts only the peers whose last status is at most 3 s old. The logs show connections failing on timeouts during the reports. They do not show the statuses; the test reproduces the report by delaying them.

| Option, not built | Why not |
|---|---|
| Count the last status of a disconnected peer | A holder that has been destroyed would hide the loss. |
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

**Delayed statuses.** Five lagging nodes still reported a loss while the statuses of all holders were over 3 s old. A holder now counts by its last status for as long as it is connected.
That hides no loss: over f such holders include an honest one, and a node that loses its disk loses its connections. `TestLaggingReplicasThatHearOnlyEachOtherReportNoLoss` failed before this fix. It was not run on processes.

## No fix exists without a connection

Five nodes know of a certified checkpoint, lack its records and have no connection to the other eight. In one run those eight are cut off, and in another they are destroyed. The five receive the same messages in both,
and must report the second, so they report the first too. A model tester saw such reports for 1 to 5 s, beside duplicated keys and a partition; its run was not traced.
The report is harmless to data, because `accept-loss` needs nine halted nodes. A gateway's `503` now advises to reconnect the other nodes before it names that command.
`TestLastStatusOfADisconnectedHolderHidesNoLoss` requires the report, and its end. `TestLaggingReplicasThatAreCutOffFromTheHoldersReportNoLoss` is expected to fail.

Holders of the release `11656d35` never report a failed comparison, so during a rolling upgrade from it a node of a forked log stays unready without naming the cause.
