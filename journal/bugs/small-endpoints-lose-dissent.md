# An overload of the model endpoints paid disputed claims

**Found by** an independent model tester of the core.

**Symptom.** 13 real nodes had endpoints of 16 slots and 2 s, and got 20 claims a second. Four replicas of four families denied every fifth claim.
If their denials took 6 s, 33 of 79 disputed claims were paid. If they had 8 slots, 37 of 65 were. With equal slots and latencies, none was.

**Cause.** Both cases have one cause, because slow denials lower an endpoint's throughput. Nine nodes with room set the rate of admissions. The other four reported none,
and their queues grew until a call started about 16 s after its request. No order of calls can help an endpoint that gets more work than it serves, because no node knows beforehand which claims it will deny.

**Fix.** A node whose own endpoint queues reports no more room than 11 replicas have, so that two ballots beyond a quorum can contest a claim. Byzantine replicas can report no room too.
The node therefore keeps room for a third of its endpoint's rate, and for at least 14 claims a second if that endpoint serves 10. No replicated rule changes.
The real nodes then paid 3 of 58 and 0 of 42 claims. With slow denials and `max_concurrency` or 429, they paid none of 53 and 63.

The table has the paid and the decided disputed claims in virtual time, with one run each of 90 s at 20 claims a second. Every fourth claim is disputed if it is payable.

| The four dissenters | A full endpoint | Before | After |
|---|---|---|---|
| Deny in 6 s | queues | 91 of 148 | 0 of 121 |
| Deny in 6 s | answers 429 | 107 of 159 | 0 of 113 |
| Deny in 6 s | has `max_concurrency` | 108 of 154 | 0 of 120 |
| Deny all payable claims, in 4 s | queues | 477 of 607 | 3 of 362 |
| Have 8 slots | queues | 112 of 142 | 1 of 72 |
| Have 8 slots | answers 429 | 27 of 117 | 0 of 64 |
| Have 4 slots | queues | 130 of 140 | 24 of 58 |

**Cost.** An overloaded committee runs at the rate of its eleventh endpoint. With equal endpoints and varying latencies, it decided up to about a tenth fewer claims.
Beside four replicas with one slot, which stand for Byzantine ones, it decided 29% to 49% as many on 16 slots, and 44% to 58% on 64.
It then also refused up to 61 of 310 claims at 5 a second on 16 slots, which it had all accepted. It refused none at 11 a second on 26 to 40 slots, nor of a burst of 2,000 on 800.
An independent model tester raised the latency of unlimited endpoints from 1.5 to 4 s, which looks like a queue. Beside four endpoints of four slots, 74 of 240 claims at 8 a second then got `429`, and 73 beside one such endpoint and two dead nodes.
None did before, or without a small endpoint. The fix stays, because those endpoints could not have answered the refused claims in time.

**Still open.**

- The other endpoints do not queue, or the dissenters serve less than the minimum rate. With 32 slots and denials of 6 s they serve under 11 calls a second, and 59 of 207 claims were paid, against 53 of 199 before.
  Such a run [equals one with four Byzantine replicas](saturated-minority-loses-dissent.md), so a rule that protected it would let those refuse the peak load or a burst.
- A queue at the endpoint shows only after 32 delayed replies. The claims that are admitted until then can exceed what the dissenters serve in time. That is the likely cause of the few payments that remain on 16 slots.

Sizing the endpoints avoids both.

**Test.** `TestOverloadOfSmallEndpointsPaysNoDisputedClaim`, `TestFourReplicasWithoutCapacityRefuseNeitherThePeakLoadNorABurst`, `TestFourReplicasWithoutCapacityDoNotStopAdmissionsInAnOverload`.
Expected to fail: `TestDissentOfSmallEndpointsBesideLargeOnesPreventsACommit`.

**Fixed** by the [work queue](../work-queue.md) under rules version 5, which replaces the mechanisms above. The payment waits for the ballots of the small endpoints, so no node throttles the others.
Its test is `TestDissentOfSmallEndpointsBesideLargeOnesPreventsACommit`.
