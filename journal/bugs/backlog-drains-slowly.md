# A backlog of retried claims drains slowly after an overload (open)

**Symptom.** At 500 claims a second, the capacity falls to a twelfth for 25 s. The last claim of that time is decided 34.9 s after the capacity returns, where the limit is 30 s. None aborts.

**Cause.** It is not established. The test passed with the first version of the [work queue](../work-queue.md) and a waiting line of 5 s, and failed after the changes for undeclared limits.

**Attempts.** A waiting line of 5 s instead of 8 s gave 30.7 s, and admits less of a burst.

**Test.** `TestOverloadLeavesNoBacklogAfterTheCapacityReturns` in `client`, with `-overload-full`, is expected to fail.
