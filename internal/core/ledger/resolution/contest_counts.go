package resolution

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/record"
)

// countResolvedContests records, for the status, which contests of the resolved claim a person's answer form upholds.
// No decision depends on the counts.
func (r *Resolver) countResolvedContests(candidate *resolutionCandidate, form claim.Form) error {
	decided := candidate.decided
	if decided == nil {
		return nil
	}
	finalized, err := r.histories.ReadFinalization(candidate.state.Row)
	leading := decided.GetForm()
	if decided.Outcome != claim.SemanticCommit && decided.Explanation != nil && decided.Explanation.Dissents != nil {
		leading = decided.Explanation.LeadingAnswer
	}
	for _, dissent := range listDissents(decided, finalized) {
		replica := r.state.Replicas[dissent.Replica]
		replica.ResolvedContestCount++
		hasRivalVerdict := dissent.Answer.Verdict == form.Verdict && form.Verdict != leading.Verdict
		if hasRivalVerdict || decision.Agree(&dissent.Answer, &form, candidate.policy) && !decision.Agree(&leading, &form, candidate.policy) {
			replica.UpheldContestCount++
		}
	}
	return err
}

// listDissents returns the answers that contest decided. finalized may be nil.
func listDissents(decided *claim.Decision, finalized *record.Finalization) (dissents []claim.Dissent) {
	switch {
	case finalized != nil:
		return finalized.Dissents
	case decided.IsOpen():
		for _, answer := range decided.Ballots.Answers {
			if slices.Contains(decided.Ballots.Dissenters, answer.Replica) {
				dissents = append(dissents, claim.Dissent{Replica: answer.Replica, Answer: answer.First})
			}
		}
	case decided.Explanation != nil:
		return decided.Explanation.Dissents
	}
	return dissents
}
