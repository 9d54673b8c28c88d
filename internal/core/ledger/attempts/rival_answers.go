package attempts

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// FindRivalReplicas returns the replicas whose counted answers on subject do not agree with form under policy.
// recordIndex is that of the open commit or abort if the tally has left memory, and otherwise nil.
func (r *Reader) FindRivalReplicas(subject claim.Digest, recordIndex *uint64, form claim.Form, policy *checker.Policy) (rivals replicaset.Set, _ error) {
	addAnswer := func(replica int, answer claim.Form) {
		if answer.Verdict != claim.NoVerdict && !r.state.IsExcluded(replica) && !decision.Agree(&answer, &form, policy) {
			rivals.Add(replica)
		}
	}
	if recordIndex == nil {
		if open := r.tallies.FindBySubject(subject); open != nil {
			for _, vote := range open.CountedVotes {
				addAnswer(int(vote.Replica), vote.GetForm())
			}
		}
		return rivals, nil
	}
	row, err := r.index.ReadOpenCommit(*recordIndex)
	if row == nil {
		return 0, err
	}
	decided, err := r.log.ReadDecision(*recordIndex)
	if err != nil {
		return 0, err
	}
	for _, answer := range decided.Ballots.Answers {
		addAnswer(answer.Replica, answer.First)
	}
	for _, late := range row.LateBallots {
		addAnswer(int(late.Replica), claim.Form{Verdict: claim.Verdict(late.Verdict), PayoutCents: late.PayoutCents, ReasonCodes: late.ReasonCodes})
	}
	return rivals, nil
}
