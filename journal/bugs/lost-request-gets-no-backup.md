# A lost request got no backup call, and its denial was lost

**Found by** two model testers as a lead, in reruns of [an earlier bug](backup-answer-misses-expiry.md). An independent model tester of the connectors reproduced it.

**Symptom.** The requests of four denying replicas hung, and the other nine paid the claim at its expiry.

**Cause.** A backup call had the conditions of a racing call, which only shortens a wait. There was none in an overload, beyond the budget or half of the slots,
after a failed request, or before the node's first reply. A model of 7.5 s got it too late, and a lost backup call was not repeated.
Many lost requests also raised the estimate of the median latency, and with it the time of their backup calls.
After a failover, the backup call took another dead HTTP/1.1 connection.

**Fix.** A backup call needs only a slot, and a ballot has at most two. The first starts by half of the expiry if the model is timely, and the second when one to two median latencies remain.
That median counts only replies. A first fix without this still had up to 105 of a burst of 700 disputed claims paid.
Idle connections are closed before the call, at most once in 5 s, so that many backup calls do not discard working ones.
On 13 real nodes, a claim whose four denying endpoints lost all requests for 12 s was paid, and is now contested.

A request that hung while the timers were stopped also kept its claim open for over 30 s. It now ends one answer window after the expiry.

**Cost.** A model that suddenly becomes slower than the answer window gets up to three calls a ballot, until it has given eight such replies.
A tester of this fix showed that those calls turned a stall of a batching endpoint into aborts. While replies are late, a backup call therefore requires a reply to a later request.
One late reply then delayed a needed call and had a claim paid. It now counts only for a median latency, and the condition applies only to over four ballots.

Backup calls still add aborts on an endpoint that shares its throughput among its calls. On four real nodes and a busy machine:

| Load | Aborts in four runs | Before the exception for one late reply |
|---|---|---|
| A burst of 200 at a capacity of 6 calls a second | 12, 12, 18, 39 | 0, 0, 0, 8 |
| A stall of 8 s at 11 claims a second | 0, 0, 0, 52 | 0, 0, 6, 9 |

Before this whole fix, that burst aborted none in four runs. Limiting the backup calls of a silent endpoint to an eighth of the ballots also left none.
It was not kept, because a model of 7 s then lost ballots of a lost burst, which lets disputed claims be paid.

That exception raised the backup calls of seven late ballots from one to five, and `TestLateRepliesInOrderCauseNoBackupCalls` was changed to 20 ballots. It now has both loads.

**Late replies and failed backup calls.** Another independent model tester had claims paid when late replies withheld the backup calls of five ballots, and when a backup call got one 503.
Late replies now withhold none beyond the last time for a call of the usual latency, and a failed one is retried. Both add calls to a slow endpoint.
Tests: `TestLateRepliesDelayNoBackupCallBeyondTheLastCallTime`, `TestFailedBackupCallIsRetried`.

**Hung requests in every slot.** Nothing distinguishes a hung request from one that will answer in time, so replacing it would discard slow denials.
One probe could already exceed `max_concurrency`. Once it is answered and all calls in the slots are overdue, other calls now use that slot in turn.
The cost is that the one request beyond the limit can be a claim's. On 13 real nodes with four slots, 3 s of lost requests had 4 of 10 disputed claims paid, and now none.
Tests: `TestBallotsAreAnsweredWhileHungRequestsHoldEverySlot`, `TestSlowPrimaryCallKeepsTheOnlySlot`.

If that probe is lost too, it is now replaced once, after 2.5 median latencies and at least 4 s. On 13 real nodes with one slot, 12 s of lost requests had the claim paid, and it is now contested.

**Still open.** One slot serves only a few ballots. More calls would break `max_concurrency` unless they replaced hung ones, and until the expiry those look like requests that will answer just before it.
Any rule therefore loses one of the two kinds of denial. Expected to fail: the case of 64 ballots in `TestHungSlotsLoseNoBallot`.

**Test.** `TestEveryLostRequestIsRepeatedBeforeTheExpiry`, `TestBackupCallAvoidsSilentConnections`, `TestConsecutiveBackupCallsReuseTheNewConnection`, `TestLateRepliesInOrderCauseNoBackupCalls`, `TestFewLateRepliesDelayNoBackupCall`, `TestLostRetryAfterAnOutageIsRepeated`, `TestLostBurstOfASlowModelIsRepeated`, `TestHeldBallotsEndWithin30SecondsOfAHang`.

**A lost call that replaced the probe.** With `max_concurrency` 1, an independent model tester lost that call. It held the slot and the role of the probe, so no backup call started, and the claim was paid.
No probe uses the additional slot meanwhile, so it now opens once the call is overdue. On 13 real nodes that claim is now contested. Test: `TestLostBallotProbeGetsABackupCall`.

**Late losses.** A request was repeated only after 1.25 median latencies, which is too late if fewer than 2.25 remain. Dropping that wait answered neither case of `TestRequestThatIsLostLateIsRepeatedInTime`.
A ballot now gets a further call one median latency and 1.25 s before the expiry, if a slot is free and no recent reply was late. It costs a third backup call.
On 13 real nodes, 12 s of lost requests before models of 6 s had the claim paid, and it is now contested. After that time, hardly any is left for an answer of the median latency.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. A ballot stays owed through any fault of the endpoint, and a late one counts.
Its test is `TestEveryBallotSurvivesAnOutageAndTheCapacityReturnsWithin30Seconds`.
