# The control call for a hang took a ballot's slot, and missed a node's first calls

**Found by** CI, after the [new rules for lost samples](../lost-sample-evidence.md).

| Symptom | Cause | Fix |
|---|---|---|
| In a slowdown of a saturated endpoint, one claim expired. | The slot that a reply had just left counted as free, although ballots were waiting for it. | The waiting live ballots count as calls. |
| A hang of a node's first calls delayed their denials by minutes after its end. | Without an answer no control call started, so nothing excused the timeouts, and the calls stayed open. | One starts once those calls are older than the expiry. |

**Test.** `TestOverloadByAThreefoldSlowdownReachesNoAdjuster`, `TestOverloadByAnEightfoldSlowdownReachesNoAdjuster`, `TestDenialsThatAnEndpointFaultDelaysForMinutesPreventThePayment`.
