# Five seconds of HTTP 503 turned four denials into abstentions

**Found by** an independent model tester of rules version 4.

**Symptom.** The endpoints of the four models that deny a claim failed for 5 s. The claim was paid after 4.7 s, although it was contested if those four nodes were killed for 10 s.

**Cause.** A node held its ballots through an outage only if fewer than a quorum of models remained. Otherwise it abstained after about 4 s, which ended the ledger's wait.

**Fix.** Ballots wait during the first 15 s of every outage. The timers still stop only without a quorum of models, so the expiry bounds that wait.
An endpoint that stays down for longer counts as a crash, as an absent node does.

**Cost.** Claims that need those ballots wait until 15 s after the start of the outage.

**Test.** `TestBallotsOutlastAShortOutage`.

## Cases that the first fix missed

A second independent model tester had the claim paid in five more cases.

| Outage | Model latency | Cause | Fix |
|---|---|---|---|
| 1.2 s of 404, or of 503 with `Retry-After: 30` | 4 s | The wait of 15 s applied only to a confirmed outage. | It applies from the first failure. |
| 0.2 s of 404 | 1 s | No probe failed, so the node took the claim for the cause. | A ballot with one failed call makes a second after the probe. |
| 13 s of 503 | 2.5 s | The wait ended during the successful probe. | Ballots await that probe. |
| 6 s of 503 | 7.5 s | The call starts only after the probe's reply, and misses the expiry. | See below. |

**Cost.** A claim that the endpoint refuses costs a second call. Its abstention waits for two probes, within the expiry, where it waited at most 4 s.

**Test.** `TestBallotIsAnsweredAfterRecovery`.

## Slow models, and outages of 15 to 20 s

**Fix.** The waiting ballots call beside a probe once it has been in flight for 250 ms longer than any failed one. Each does so once for each probe, within `max_concurrency`,
so an endpoint that keeps failing at the same speed gets no further call. Ballots wait for the expiry instead of 15 s, as the ledger does for a node that is down.

A tester of this fix had a claim paid after one lost or slow probe. Beside a probe without a result, a ballot therefore also calls once at the last time that suits its usual latency.

On 13 real nodes, 6 s of 503 before models of 7.5 s, and 17 s before models of 1 s, each had the claim paid. Both claims are now contested.

**Cost.** In a lasting outage, the first claims wait 20 s instead of 15 s. `TestBallotsOutlastAShortOutage` had required the earlier abstention, and now allows 20.5 s.

**Test.** `TestSlowModelAnswersAfterRecovery`, `TestBallotsOfASlowModelOutlastAnExhaustedQuota`, `TestOneDelayedProbeDoesNotLoseABallot`, and `TestWaitingBallotsMakeNoCallsWhileProbesFail` for the cost.

## The probe held the only free slot

**Fix.** If ballots need every slot in a confirmed outage, the call of a waiting ballot without time for two latencies replaces the probe. Such ballots take turns, so a refused claim blocks no other.
On 13 real nodes with `max_concurrency` 1, 6 s of 503 before models of 7.5 s had the claim paid. It is now contested.

**Cost.** If only refused claims wait, the node notices the recovery when their ballots end.

**Test.** `TestProbeLeavesTheLastSlotToAWaitingBallot`, `TestRefusedClaimDoesNotTakeEveryProbe`.

## A lost probe

Another independent model tester had the claim paid if the first probe was lost, because the last call required a failed probe. That call was also too late for a denial of three median latencies.

**Fix.** It requires no failed probe, and waiting ballots call periodically once the probe is overdue.

**Cost.** While a probe hangs, each waiting ballot makes up to one call in 2 s.

**Test.** `TestLostProbeDoesNotLoseASlowAnswer`.

## A server with fewer slots than `max_concurrency`

The node does not know that its probe delays the call. Replacing probes by ballots' calls on every endpoint was tried. It failed `TestWaitingBallotsMakeNoCallsWhileProbesFail`, because claims are then sent to every failing endpoint.

**Fix.** A node's only ballot cancels an accepted probe when it calls without time for two latencies. On 13 real nodes with one slot and default settings, 6 s of 503 before models of 7.5 s had the claim paid. It is now contested.

**Cost.** The ballot's reply or the next probe shows the recovery. With several ballots, the probe keeps its slot, because their calls depend on it.

**Test.** `TestSlowModelWithOneSlotAnswersAfterRecovery`.

## Still open

**An outage that outlasts `expiry`.** A tester had a claim paid that arrived 17 s into 22 s of 503. The wait belongs to the outage, after which the model counts as crashed.
A node cannot know whether an outage is about to end, so the only remedy is a wait for each ballot. That was tried, and the test below passed.
Four fault tests that require a prompt `model_unavailable` in a lasting outage failed: `TestOutageIsDetectedAndEndedByProbes`, `TestBallotsOutlastAShortOutage`,
`TestWaitingBallotsMakeNoCallsWhileProbesFail` and `TestBallotAfterALongOutageDoesNotDependOnAProbe`.
It was not kept. Every claim that needs those ballots would take 20 s for as long as a model is down, and would still be paid unless the outage ended within that time.
Expected to fail: `TestBallotThatStartsLateInAnOutageAwaitsItsEnd`.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. A ballot stays owed through any fault of the endpoint, and a late one counts.
Its test is `TestEveryBallotSurvivesAnOutageAndTheCapacityReturnsWithin30Seconds`.
