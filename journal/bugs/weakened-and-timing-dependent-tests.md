# Tests had been weakened, or depended on the machine

**Found by** a model's review of the tests and of this journal.

## Weakened tests

| Gap | Cause | Now |
|---|---|---|
| Real nodes never got a burst at once. | One client rightly refuses what a starved machine cannot order in 2 s, so the test sent parts in turn. | `TestCongestedClusterAdmitsABurstAndKeepsTheExcessWaiting` sends 2,250 at once through nine clients. |
| No test on real nodes showed that a refused claim stays refused. | It went with the earlier admission control. | `TestRefusedClaimIsNotAdmittedOnceTheCongestionEnds` reads every refused claim that it does not resubmit. |
| The simulation missed a replica that answers reads before it is ready. | A stale read needs a whole stale quorum, and random faults restore at most f disks. | `TestRestoredQuorumAnswersNoReadBeforeItIsReady` catches the mutant `read-before-ready`. |
| The conformance report showed 5 s where callers had waited 26 s. | It counted from the end of a declared overload. | It counts from the first submission (`TestOverloadDoesNotShortenTheReportedWaits`). Check 5a still exempts a declared overload, and 5c does not. |
| `TestBriefPausesOfLeadersDoNotPauseOrdering` allowed leader timeouts and a longer pause. | Its limit of 100 ms held by chance: the release that passed it fails it in five of six orders of the pauses. | It is unchanged. `TestPausesThatDoNotOverlapCauseNoLeaderTimeout` allows no timeout. |

The last replacement is weaker than the original for pauses that overlap. One or two of six orders have leader timeouts today, and none had then. The longest pause was 120 ms then, and is 120 to 140 ms now.

## Tests that could fail intermittently

| Test | Result |
|---|---|
| `TestOverloadOutageShutdownAndLogs` | Requests that had to succeed had a read timeout of 1 s. Only those that must fail or are repeated have it now. |
| Three other gateway tests with timeouts of 1 to 2 s | Unchanged. They already repeat each request that must succeed. |
| `scripts/check-rules-activation.sh` | It leases its ports as the tests do, and no longer uses 7700. |
| The holder that lists false segments | Its generator is seeded. |
| Dissent at 8 s against a window of 8.5 s | Unchanged. Rules version 4 waits for it until the expiry. |
| The mesh's stream on a virtual clock | It cannot hang [as shard delivery did](delivery-stops-virtual-clock.md). It sends only after the first heartbeat, which ends gRPC's transparent retry. |

The client's simulations still depend on the goroutine schedule, `TestHistoryReportsDoNotStallOrdering` still needs unshared processors, and one test of the model adapter still
lowers the descriptor limit of its process for a moment.
