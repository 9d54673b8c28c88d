# A long round trip slows the recovery of a node (open)

**Found by** an independent model tester of recovery. It is a regression of the [limit on catch-up responses](catch-up-requests-fill-links.md).

**Symptom.** On a round trip of 1 s, a recovery takes several times as long as before, although no link is full.

**Cause.** Peers serve it at 1 Mbit/s whenever their votes take over 3 s.

**Attempts.** [Two narrower conditions](../catch-up-limit.md) were undone, because they weakened the 30 s promise.

**Test.** `TestLateVotesWithoutAShardBacklogDoNotLimitCatchUpResponses` in `internal/node` is expected to fail.
