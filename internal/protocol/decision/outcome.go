package decision

import (
	"slices"

	"github.com/lorvane/quorate/claim"
)

// selectOutcome is Rule.Evaluate from rules version 5. While a ballot is awaited, only a semantic commit on a
// conclusive tally is certain.
func (a *assessor) selectOutcome(facts *claim.Facts) (result Result, certain bool) {
	best := a.selectForm(true)
	isAwaiting := slices.ContainsFunc(a.Ballots, func(ballot Ballot) bool { return ballot.Awaited })
	if isAwaiting && best.grade != conclusive {
		return Result{}, false
	}
	verdict := a.gradeLeadingVerdict()
	// A denial needs no agreement on its reasons, so a contest of those alone makes it a verdict commit without a hold.
	hasContestedReasons := best.form.Verdict == claim.Deny && best.grade == discounted && verdict.grade > discounted
	switch {
	case best.grade >= discounted && !hasContestedReasons && a.policy.Check(facts, best.form) == nil:
		return Result{Outcome: claim.SemanticCommit, Form: best.form, Supporters: listReplicas(best.supporters)}, true
	case isAwaiting:
		return Result{}, false
	case verdict.hasSupport && verdict.grade >= discounted && a.policy.CheckVerdict(facts, verdict.form.Verdict) == nil:
		return Result{Outcome: claim.VerdictCommit, Form: verdict.form, Supporters: listReplicas(verdict.supporters)}, true
	}
	reason := claim.SplitVerdict
	switch {
	case verdict.hasSupport:
		reason = claim.Contested
	case (verdict.supporters | a.missing).Count() >= a.threshold:
		reason = claim.Expired
	case a.answered.Count() < a.threshold:
		reason = claim.InsufficientVotes
	}
	return Result{Outcome: claim.Abort, AbortReason: reason}, true
}

// explainOutcome is Rule.Explain from rules version 5.
func (a *assessor) explainOutcome(result Result) *claim.Explanation {
	var grouping Grouping
	grouping.Build(a.Ballots, a.answered, a.policy)
	leading := assessment{supporters: grouping.FindLargestWindow()}
	if leading.supporters != 0 {
		leading.form = a.Ballots[grouping.FindMedian(leading.supporters)].Form
	}
	explanation := countBallots(a.Ballots)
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
		explanation.Obstacle, explanation.Tier = claim.MissedTier, new(findTier(a.policy, leading.form.PayoutCents))
	default:
		explanation.Obstacle = claim.FailedCheck
	}
	return explanation
}
