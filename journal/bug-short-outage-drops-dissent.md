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
| 6 s of 503 | 7.5 s | The call starts only after the probe's reply, and misses the expiry. | **Open.** |

**Cost.** A claim that the endpoint refuses costs a second call. Its abstention waits for two probes, within the expiry, where it waited at most 4 s.

**Test.** `TestBallotIsAnsweredAfterRecovery`.

**Still open.** A ballot is lost if the time until the successful probe starts plus two model latencies exceeds the expiry. The other nine replicas can then pay
a claim that four would deny. A fix has to start calls beside a probe in flight, without filling the slots of an endpoint that hangs or limits the rate. It has not been attempted.
`TestSlowModelAnswersAfterRecovery` shows the bug and is marked as expected to fail.
