# A backlog of retried claims drained slowly after an overload

**Symptom.** At 500 claims a second, the capacity falls to a twelfth for 25 s. The last claim of that time was decided 31.0 to 34.9 s after the capacity returned, where the limit is 30 s. None aborted.

**Cause.** While nothing was admitted, the last calls finished, and those are the slowest. The mean of the last eight replies was then 7 s on a model of 2 s, so the node took its
healthy endpoint for a congested one. With no call in flight it reported being behind for 16 s, and its window cost another 6 s after the recovery. The end of any batch had that effect.

**Wrong guesses.** A waiting line of 5 s instead of 8 s gave 30.7 s.

**Fix.** Replies are late only if the latest answered call was late too, and the queue delay follows the age of the calls in flight. That gave 28.0 to 32.5 s in eight runs.

**A second cause.** For 5 s after its votes had last queued, the node admitted by its recent rate of votes, although its queue was empty. That rate now grows by the same factor as in an idle node.
Twelve runs took 25.3 to 25.9 s. On 13 real nodes and four cores, at 900 claims a second, three alternating runs had a p99 of 15.7 to 17.0 s, against 16.4 to 18.3 s without that change.

**Tests.** `TestSlowestRepliesOfAFinishedLoadShowNoQueue`, `TestAdmissionsExceedTheRecentVoteRateOnceTheQueueOfVotesHasDrained`, and `TestOverloadLeavesNoBacklogAfterTheCapacityReturns` in `client` with `-overload-full`.
