package attempts

import (
	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// FindRivalReplicas returns the replicas whose counted answers on subject do not agree with form under policy, and those that abstain, unless a waiver covers that.
// recordIndex is that of the open commit or abort if the tally has left memory, and otherwise nil.
func (r *Reader) FindRivalReplicas(subject claim.Digest, recordIndex *uint64, form claim.Form, policy *checker.Policy) (rivals, abstainers replicaset.Set, _ error) {
	addAnswer := func(replica int, answer claim.Form) {
		switch {
		case r.state.IsExcluded(replica):
		case answer.Verdict == claim.NoVerdict:
			abstainers.SetMember(replica, !replicaset.Set(r.state.WaivedMask).Contains(replica))
		case !decision.Agree(&answer, &form, policy):
			rivals.SetMember(replica, !replicaset.Set(r.state.DissentWaivedMask).Contains(replica))
		}
	}
	if recordIndex == nil {
		if open := r.tallies.FindBySubject(subject); open != nil {
			for _, vote := range open.CountedVotes {
				addAnswer(int(vote.Replica), vote.GetForm())
			}
		}
		return rivals, abstainers, nil
	}
	row, err := r.index.ReadOpenCommit(*recordIndex)
	if row == nil {
		return 0, 0, err
	}
	decided, err := r.log.ReadDecision(*recordIndex)
	if err != nil {
		return 0, 0, err
	}
	for replica, ballot := range r.state.RulesByEpoch[decided.MembershipEpoch].RestoreInput(decided).Ballots {
		if ballot.Cast {
			addAnswer(replica, ballot.Form)
		}
	}
	for _, late := range row.LateBallots {
		addAnswer(int(late.Replica), claim.Form{Verdict: claim.Verdict(late.Verdict), PayoutCents: late.PayoutCents, ReasonCodes: late.ReasonCodes})
	}
	return rivals, abstainers, nil
}
