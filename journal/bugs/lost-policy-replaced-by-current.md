# A lost policy was replaced by the current one, and a replay could differ

**Found by** two reviews of the design by models.

**Symptom.** Under format 1, a policy could be edited out of `cluster.json`. An answer to a claim that pinned it was checked under the current policy. If an admin later adopted the lost policy again,
a restarted node replayed the same resolution under that one, and computed another log root.

**Cause.** The fallback depended on whether the store had the policy's row, and during a replay the store is ahead of the execution.

**Fix.** A new row holds the index of the record that first adopted each policy, and a replay ignores a policy from beyond its log. Under rules version 4, an own answer without its pinned policy is refused.
The adjuster can keep the total and then overturn it.

**Cost.** One small row for each policy, and two steps for such a claim.

**Tests.** `TestReplayDoesNotSeeAPolicyThatIsAdoptedLater` and `TestAnswerIsNotCheckedUnderAnotherPolicyThanThePinnedOne`.
