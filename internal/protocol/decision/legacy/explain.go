package legacy

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Explain says why result, which Evaluate returned for input, is not a semantic commit. It returns
// nil for a semantic commit. The counts are those of the cast ballots, and the obstacle is one that no
// awaited ballot can remove.
func (r *Rule) Explain(input decision.Input, result decision.Result, policy *checker.Policy) *claim.Explanation {
	if result.Outcome == claim.SemanticCommit {
		return nil
	}
	var awaited replicaset.Set
	if r.version != version1 {
		awaited, input = newTally(input).awaited, copyWithoutAwaited(input)
	}
	votes := newTally(input)
	var grouping decision.Grouping
	grouping.Build(input.Ballots, votes.getAnswered(), policy)
	leading := grouping.FindLargestWindow()
	explanation := decision.CountBallots(input.Ballots)
	explanation.Threshold, explanation.LargestAgreement = r.threshold, leading.Count()
	explanation.Disagreement = result.AbortReason.IsDisagreement()

	verdict, _ := votes.findLeadingVerdict()
	candidate := decision.NewVerdictCandidate(input.Ballots, votes.getAnswered(), verdict)
	var tier claim.TierRequirement
	if result.Outcome == claim.VerdictCommit {
		candidate = decision.NewFormCandidate(input.Ballots, votes.getAnswered(), leading, policy)
		median := input.Ballots[grouping.FindMedian(leading)].GetLastForm()
		tier = decision.FindTier(policy, median.PayoutCents)
		if r.version == version4 && leading.Count() >= r.threshold {
			candidate.RemoveAgreeingDissent(median)
		}
	}
	switch supporterCount := candidate.Supporters.Count(); {
	case (candidate.Supporters | awaited).Count() < r.threshold:
		explanation.Obstacle = claim.BelowThreshold
	case r.isContested(&candidate, votes):
		explanation.Obstacle = claim.RivalAnswer
		if r.version == version4 {
			explanation.LeadingAnswer = input.Ballots[grouping.FindMedian(leading)].Form
			for replica := range candidate.GetDissenters().All() {
				explanation.Dissents = append(explanation.Dissents, claim.Dissent{Replica: replica, Answer: input.Ballots[replica].Form})
			}
		}
	case supporterCount < tier.Supporters:
		explanation.Obstacle, explanation.Tier = claim.MissedTier, &tier
	default:
		explanation.Obstacle = claim.FailedCheck
	}
	return explanation
}
