package decision

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

// Evaluate returns the outcome, and whether it is certain. While a ballot is awaited, only a semantic commit on a
// conclusive tally is certain.
func (r *Rule) Evaluate(input Input, policy *checker.Policy, facts *claim.Facts) (result Result, certain bool) {
	a := r.newAssessor(input, policy)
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
		return Result{Outcome: claim.SemanticCommit, Form: best.form, Supporters: best.supporters.ListReplicas()}, true
	case isAwaiting:
		return Result{}, false
	case verdict.hasSupport && verdict.grade >= discounted && a.policy.CheckVerdict(facts, verdict.form.Verdict) == nil:
		return Result{Outcome: claim.VerdictCommit, Form: verdict.form, Supporters: verdict.supporters.ListReplicas()}, true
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
