package decision

import (
	"slices"

	"github.com/lorvane/quorate/claim"
)

// ComputeSuggestedCents returns the lower median of the approving last answers for an
// approving verdict commit, and otherwise nil.
func ComputeSuggestedCents(input Input, outcome claim.Outcome, verdict claim.Verdict) *int64 {
	if outcome != claim.VerdictCommit || verdict != claim.Approve {
		return nil
	}
	var payouts []int64
	for replica := range input.Ballots {
		ballot := &input.Ballots[replica]
		if isCounted := ballot.Cast && ballot.Status != Excluded && (!ballot.Awaited || input.Expired); isCounted && ballot.GetLastForm().Verdict == claim.Approve {
			payouts = append(payouts, ballot.GetLastForm().PayoutCents)
		}
	}
	slices.Sort(payouts)
	return &payouts[(len(payouts)-1)/2]
}

// ExtractBallots returns the member Ballots of an abort, whose input is given, without what only the log determines.
// Before rules version 6, it is nil unless the abort has the two answers that a contest needs.
func (r *Rule) ExtractBallots(input Input, decided *claim.Decision) *claim.Ballots {
	if decided.Outcome != claim.Abort {
		return nil
	}
	answers := listAnswers(input)
	if decided.KeepsAllBallots() {
		return &claim.Ballots{Answers: answers, Missing: r.newAssessor(input, nil).missing.ListReplicas()}
	} else if len(answers) < 2 {
		return nil
	}
	return &claim.Ballots{Caution: uint64(input.SupportMargin), Answers: answers}
}

func listAnswers(input Input) (answers []claim.ReplicaAnswer) {
	for replica := range input.Ballots {
		if ballot := &input.Ballots[replica]; ballot.Status != Excluded && ballot.GetLastForm().Verdict != claim.NoVerdict {
			answers = append(answers, claim.ReplicaAnswer{Replica: replica, First: ballot.Form, Second: ballot.SecondForm, Abstaining: ballot.Status == Abstaining})
		}
	}
	return answers
}
