package decision

import (
	"cmp"
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

// Explain says why result, which Evaluate returned for input, is not a semantic commit. It returns nil for a semantic commit.
func (r *Rule) Explain(input Input, result Result, policy *checker.Policy) *claim.Explanation {
	if result.Outcome == claim.SemanticCommit {
		return nil
	}
	a := r.newAssessor(input, policy)
	var grouping Grouping
	grouping.Build(a.Ballots, a.answered, a.policy)
	leading := assessment{supporters: grouping.FindLargestWindow()}
	if leading.supporters != 0 {
		leading.form = a.Ballots[grouping.FindMedian(leading.supporters)].Form
	}
	explanation := CountBallots(a.Ballots)
	explanation.Threshold, explanation.LargestAgreement, explanation.Disagreement = a.threshold, leading.supporters.Count(), result.AbortReason.IsDisagreement()

	candidate := a.gradeLeadingVerdict()
	if result.Outcome == claim.VerdictCommit {
		candidate = a.gradeCandidate(leading)
	}
	switch {
	case candidate.supporters.Count() < a.threshold:
		explanation.Obstacle = claim.BelowThreshold
	case candidate.dissenters != 0:
		explanation.Obstacle, explanation.LeadingAnswer, explanation.Dissents = claim.RivalAnswer, leading.form, a.listDissents(candidate.dissenters)
	case !candidate.hasSupport:
		explanation.Obstacle, explanation.Tier = claim.MissedTier, new(FindTier(a.policy, leading.form.PayoutCents))
	default:
		explanation.Obstacle = claim.FailedCheck
	}
	return explanation
}

// CountBallots returns an explanation that holds only the counts and their details.
func CountBallots(ballots []Ballot) *claim.Explanation {
	explanation := &claim.Explanation{}
	denialCodes, reasons, failures := map[string]int{}, map[string]int{}, map[claim.RuleFailure]int{}
	for replica := range ballots {
		ballot := &ballots[replica]
		switch form := ballot.GetLastForm(); {
		case ballot.Status == NonVoting:
		case !ballot.Cast || ballot.Status == Excluded:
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
