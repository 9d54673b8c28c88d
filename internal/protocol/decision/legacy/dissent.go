package legacy

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// ExtractBallots implements decision.Evaluator. An abort on which every replica has answered lists no ballots.
func (r *Rule) ExtractBallots(input decision.Input, decided *claim.Decision) *claim.Ballots {
	if ballots := r.current.ExtractBallots(input, decided); ballots != nil && len(ballots.Answers) < len(input.Ballots) {
		return ballots
	}
	return nil
}

// ConfirmsCommit reports whether the earlier ballots commit the same form as input, once the ballots of
// input are added for the replicas that had not answered. The earlier ballots keep their replica statuses and
// at least their support margin, so that a change of calibration alone closes no dissent.
func (r *Rule) ConfirmsCommit(earlier *claim.Ballots, input decision.Input, policy *checker.Policy, facts *claim.Facts) bool {
	committed, _ := r.Evaluate(input, policy, facts)
	combined := copyWithoutAwaited(input)
	combined.SupportMargin = max(input.SupportMargin, decision.SupportMargin(earlier.Caution))
	for _, answer := range earlier.Answers {
		if ballot := &combined.Ballots[answer.Replica]; ballot.Status != decision.Excluded {
			*ballot = decision.Ballot{Cast: true, Form: answer.First, SecondCast: answer.Second.Verdict != claim.NoVerdict, SecondForm: answer.Second}
			if answer.Abstaining {
				ballot.Status = decision.Abstaining
			}
		}
	}
	confirmed, _ := r.Evaluate(combined, policy, facts)
	if committed.Outcome == claim.SemanticCommit {
		return confirmed.Outcome == claim.SemanticCommit && decision.Agree(&confirmed.Form, &committed.Form, policy)
	}
	return committed.Outcome == claim.VerdictCommit && confirmed.Form.Verdict == committed.Form.Verdict
}

// ExplainLateDissent explains the result of a commit's input together with the late first ballots, by replica,
// of which only Form and Abstention are read. It returns nil unless that result is weaker and needs a person.
func (r *Rule) ExplainLateDissent(input decision.Input, lateBallots map[int]decision.Ballot, policy *checker.Policy, facts *claim.Facts) *claim.Explanation {
	committed, _ := r.Evaluate(input, policy, facts)
	completed := copyWithoutAwaited(input)
	for replica, late := range lateBallots {
		ballot := &completed.Ballots[replica]
		ballot.Cast, ballot.Form, ballot.Abstention = true, late.Form, late.Abstention
	}
	result, _ := r.Evaluate(completed, policy, facts)
	if committed.Outcome == claim.Abort || result.Outcome == committed.Outcome || result.Outcome == claim.SemanticCommit || result.Form.Verdict == claim.Deny {
		return nil
	}
	return r.Explain(completed, result, policy)
}

// copyWithoutAwaited returns a copy of input that is evaluated on its cast ballots alone.
func copyWithoutAwaited(input decision.Input) decision.Input {
	input.Ballots = slices.Clone(input.Ballots)
	for replica := range input.Ballots {
		input.Ballots[replica].Awaited = false
	}
	return input
}
