# A backlog of retried claims drained slowly after an overload

**Symptom.** At 500 claims a second, the capacity falls to a twelfth for 25 s. The last claim of that time was decided 31.0 to 34.9 s after the capacity returned, where the limit is 30 s. None aborted.

**Cause.** While nothing was admitted, the last calls finished, and those are the slowest. The mean of the last eight replies was then 7 s on a model of 2 s, so the node took its
healthy endpoint for a congested one. With no call in flight it reported being behind for 16 s, and its window cost another 6 s after the recovery. The end of any batch had that effect.

**Wrong guesses.** A waiting line of 5 s instead of 8 s gave 30.7 s. The growth factor of the controller was suspected too, but a trace of one node's reports showed the limit in the voter.

**Fix.** Replies are late only if the latest answered call was late too, and the queue delay follows the age of the calls in flight. The backlog is decided after about 28 s.

**Tests.** `TestSlowestRepliesOfAFinishedLoadShowNoQueue`, and `TestOverloadLeavesNoBacklogAfterTheCapacityReturns` in `client` with `-overload-full`.
