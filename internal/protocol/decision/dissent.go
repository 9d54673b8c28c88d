package decision

import (
	"slices"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
)

// ComputeSuggestedCents returns the lower median of the approving last answers for an
// approving verdict commit, and otherwise nil.
func ComputeSuggestedCents(input Input, outcome claim.Outcome, verdict claim.Verdict) *int64 {
	if outcome != claim.VerdictCommit || verdict != claim.Approve {
		return nil
	}
	var payouts []int64
	for replica := range newTally(input).approving.All() {
		payouts = append(payouts, input.Ballots[replica].GetLastForm().PayoutCents)
	}
	slices.Sort(payouts)
	return &payouts[(len(payouts)-1)/2]
}

// ExtractBallots returns the member Ballots of an abort, whose input is given. It is nil unless the abort has the two
// answers that a contest needs. Before rules version 5, which can waive dissent, it must also lack some answer.
func ExtractBallots(input Input, decided *claim.Decision) *claim.Ballots {
	if decided.Outcome != claim.Abort {
		return nil
	}
	answers := listAnswers(input)
	if len(answers) < 2 || len(answers) == len(input.Ballots) && input.Variant != WithFinalization {
		return nil
	}
	return &claim.Ballots{Caution: uint64(input.SupportMargin), Answers: answers}
}

func listAnswers(input Input) (answers []claim.ReplicaAnswer) {
	for replica := range input.Ballots {
		if ballot := &input.Ballots[replica]; ballot.Standing != Excluded && ballot.GetLastForm().Verdict != claim.NoVerdict {
			answers = append(answers, claim.ReplicaAnswer{Replica: replica, First: ballot.Form, Second: ballot.SecondForm, Abstaining: ballot.Standing == Abstaining})
		}
	}
	return answers
}

// ConfirmsCommit reports whether the earlier ballots commit the same form as input, once the ballots of
// input are added for the replicas that had not answered. The earlier ballots keep their standings and
// at least their support margin, so that a change of calibration alone closes no dissent.
func (r *Rule) ConfirmsCommit(earlier *claim.Ballots, input Input, policy *checker.Policy, facts *claim.Facts) bool {
	committed, _ := r.Evaluate(input, policy, facts)
	combined := copyWithoutAwaited(input)
	combined.SupportMargin = max(input.SupportMargin, SupportMargin(earlier.Caution))
	for _, answer := range earlier.Answers {
		if ballot := &combined.Ballots[answer.Replica]; ballot.Standing != Excluded {
			*ballot = Ballot{Cast: true, Form: answer.First, SecondCast: answer.Second.Verdict != claim.NoVerdict, SecondForm: answer.Second}
			if answer.Abstaining {
				ballot.Standing = Abstaining
			}
		}
	}
	confirmed, _ := r.Evaluate(combined, policy, facts)
	if committed.Outcome == claim.SemanticCommit {
		return confirmed.Outcome == claim.SemanticCommit && Agree(&confirmed.Form, &committed.Form, policy)
	}
	return committed.Outcome == claim.VerdictCommit && confirmed.Form.Verdict == committed.Form.Verdict
}

// ExplainLateDissent explains the result of a commit's input together with the late first ballots, by replica,
// of which only Form and Abstention are read. It returns nil unless that result is weaker and needs a person.
func (r *Rule) ExplainLateDissent(input Input, lateBallots map[int]Ballot, policy *checker.Policy, facts *claim.Facts) *claim.Explanation {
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
func copyWithoutAwaited(input Input) Input {
	input.Ballots = slices.Clone(input.Ballots)
	for replica := range input.Ballots {
		input.Ballots[replica].Awaited = false
	}
	return input
}
