package decision

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// tally is an Input as sets of replicas. Excluded replicas are in no set.
type tally struct {
	approving, denying replicaset.Set
	active             replicaset.Set
	// awaited can still vote; it is empty after expiry.
	awaited replicaset.Set
	// overdue had not voted at expiry; it is empty before expiry.
	overdue replicaset.Set
	caution Caution
}

func newTally(input Input) tally {
	votes := tally{caution: input.Caution}
	for replica := range input.Ballots {
		ballot := &input.Ballots[replica]
		if ballot.Standing == Active {
			votes.active = votes.active.With(replica)
		}
		switch {
		case ballot.Standing == Excluded:
		case ballot.Cast && ballot.Form.Verdict == claim.Approve:
			votes.approving = votes.approving.With(replica)
		case ballot.Cast && ballot.Form.Verdict == claim.Deny:
			votes.denying = votes.denying.With(replica)
		case !ballot.Cast && input.Expired:
			votes.overdue = votes.overdue.With(replica)
		case !ballot.Cast && ballot.Awaited:
			votes.awaited = votes.awaited.With(replica)
		}
	}
	return votes
}

func (t tally) getAnswered() replicaset.Set { return t.approving | t.denying }
