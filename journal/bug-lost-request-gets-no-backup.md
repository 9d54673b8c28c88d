# A lost request got no backup call, and its denial was lost

**Found by** two model testers as a lead, in reruns of [an earlier bug](bug-backup-answer-misses-expiry.md). An independent model tester of the connectors reproduced it.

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

**Limit.** If hung requests hold every slot of `max_concurrency`, a backup call would have to replace one. Nothing distinguishes that request from one that will answer in time.

**Test.** `TestEveryLostRequestIsRepeatedBeforeTheExpiry`, `TestBackupCallAvoidsSilentConnections`, `TestConsecutiveBackupCallsReuseTheNewConnection`, `TestLateRepliesInOrderCauseNoBackupCalls`, `TestHeldBallotsEndWithin30SecondsOfAHang`.
