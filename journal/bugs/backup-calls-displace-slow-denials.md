# Backup calls took the slots that slow denials needed

**Found by** a model, as an unconfirmed lead. The developer reproduced it on 13 real nodes.

**Symptom.** Four endpoints had 12 slots at 89% load. They denied every third claim in 16 s, and approved the others in 2 s.

| Paid of 24 disputed claims, one run each | Before | After |
|---|---|---|
| `max_concurrency` 12 | 10 | 0 |
| Default settings | 5 | 0 |
| `"hedging": "off"` | 0 | not run |

**Cause.** Each slow call got a backup call after the answer window, which was as slow. Those filled the slots, and the next denials started too late for the expiry.

**Fix.** A call is not taken for lost while three of the last 15 replies took longer and over four ballots are open, or while one did and calls wait for a slot.
Its ballot then cancels its first backup call, and starts none before the last time that suits the usual latency.
Inferring the endpoint's queue from 4, 8 or 32 consecutive delayed replies was tried instead. It left 24 to 34 of the test's 150 ballots unanswered.

**Cost.** Among such slow replies, a lost request may be repeated only 1.25 median latencies and about 2 s before the expiry. A slower answer then misses it.

**Test.** `TestBackupCallsDisplaceNoSlowAnswer`, and `TestLostRequestAmongSlowRepliesGetsABackupCall` for the cost.
