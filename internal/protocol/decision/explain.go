package decision

import (
	"cmp"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Explain says why result, which Evaluate returned for input, is not a semantic commit. It returns
// nil for a semantic commit. The counts are those of the cast ballots, and the obstacle is one that no
// awaited ballot can remove.
func (r *Rule) Explain(input Input, result Result, policy *checker.Policy) *claim.Explanation {
	if result.Outcome == claim.SemanticCommit {
		return nil
	}
	if input.Variant == WithFinalization {
		return r.newAssessor(input, policy).explainOutcome(result)
	}
	var awaited replicaset.Set
	if input.Variant != WithoutRevotes {
		awaited, input = newTally(input).awaited, copyWithoutAwaited(input)
	}
	votes := newTally(input)
	var grouping Grouping
	grouping.Build(input.Ballots, votes.getAnswered(), policy)
	leading := grouping.FindLargestWindow()
	explanation := countBallots(input.Ballots)
	explanation.Threshold, explanation.LargestAgreement = r.threshold, leading.Count()
	explanation.Disagreement = result.AbortReason.IsDisagreement()

	verdict, _ := votes.findLeadingVerdict()
	candidate := NewVerdictCandidate(input.Ballots, votes.getAnswered(), verdict)
	var tier claim.TierRequirement
	if result.Outcome == claim.VerdictCommit {
		candidate = NewFormCandidate(input.Ballots, votes.getAnswered(), leading, policy)
		median := input.Ballots[grouping.FindMedian(leading)].GetLastForm()
		tier = findTier(policy, median.PayoutCents)
		if input.Variant == WithSupportMargin && leading.Count() >= r.threshold {
			candidate.RemoveAgreeingDissent(median)
		}
	}
	switch supporterCount := candidate.Supporters.Count(); {
	case (candidate.Supporters | awaited).Count() < r.threshold:
		explanation.Obstacle = claim.BelowThreshold
	case r.isContested(&candidate, votes):
		explanation.Obstacle = claim.RivalAnswer
		if input.Variant == WithSupportMargin {
			explanation.LeadingAnswer = input.Ballots[grouping.FindMedian(leading)].Form
			for replica := range candidate.getDissenters().All() {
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

// countBallots returns an explanation that holds only the counts and their details.
func countBallots(ballots []Ballot) *claim.Explanation {
	explanation := &claim.Explanation{}
	denialCodes, reasons, failures := map[string]int{}, map[string]int{}, map[claim.RuleFailure]int{}
	for replica := range ballots {
		ballot := &ballots[replica]
		switch form := ballot.GetLastForm(); {
		case !ballot.Cast || ballot.Standing == Excluded:
			explanation.Missing++
		case form.Verdict == claim.Approve:
			explanation.Approvals++
		case form.Verdict == claim.Deny:
			explanation.Denials++
			for _, code := range form.ReasonCodes {
				denialCodes[code]++
			}
		default:
			explanation.Abstentions++
			if cause := ballot.Abstention; cause != nil {
				reasons[cause.Reason]++
				if cause.FailedRule != "" {
					failures[claim.RuleFailure{Rule: cause.FailedRule, Error: cause.FailedRuleError}]++
				}
			}
		}
	}
	explanation.DenialCodes, explanation.AbstentionReasons = sortCounts(denialCodes), sortCounts(reasons)
	for failure, count := range failures {
		failure.Count = count
		explanation.FailedRules = append(explanation.FailedRules, failure)
	}
	slices.SortFunc(explanation.FailedRules, func(left, right claim.RuleFailure) int {
		return cmp.Or(cmp.Compare(right.Count, left.Count), cmp.Compare(left.Rule, right.Rule), cmp.Compare(left.Error, right.Error))
	})
	return explanation
}

func sortCounts(counts map[string]int) []claim.VoteCount {
	var sorted []claim.VoteCount
	for name, count := range counts {
		sorted = append(sorted, claim.VoteCount{Name: name, Count: count})
	}
	slices.SortFunc(sorted, func(left, right claim.VoteCount) int {
		return cmp.Or(cmp.Compare(right.Count, left.Count), cmp.Compare(left.Name, right.Name))
	})
	return sorted
}
