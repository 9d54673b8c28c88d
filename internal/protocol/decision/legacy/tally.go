package legacy

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// tally is an Input as sets of replicas. Excluded replicas are in no set.
type tally struct {
	ballots []decision.Ballot
	// approving and denying hold last answers. An awaited replica has no last answer yet.
	approving, denying replicaset.Set
	active             replicaset.Set
	// awaited can still vote; it is empty after expiry.
	awaited replicaset.Set
	// overdue had not voted at expiry; it is empty before expiry.
	overdue       replicaset.Set
	supportMargin decision.SupportMargin
}

func newTally(input decision.Input) tally {
	votes := tally{ballots: input.Ballots, supportMargin: input.SupportMargin}
	for replica := range input.Ballots {
		ballot := &input.Ballots[replica]
		if ballot.Status == decision.Active {
			votes.active = votes.active.With(replica)
		}
		switch {
		case ballot.Status == decision.Excluded:
		case ballot.Awaited && !input.Expired:
			votes.awaited = votes.awaited.With(replica)
		case ballot.Cast && ballot.GetLastForm().Verdict == claim.Approve:
			votes.approving = votes.approving.With(replica)
		case ballot.Cast && ballot.GetLastForm().Verdict == claim.Deny:
			votes.denying = votes.denying.With(replica)
		case !ballot.Cast && input.Expired:
			votes.overdue = votes.overdue.With(replica)
		}
	}
	return votes
}

func (t tally) getAnswered() replicaset.Set { return t.approving | t.denying }

func (t tally) findLeadingVerdict() (verdict claim.Verdict, supporters replicaset.Set) {
	if t.denying.Count() > t.approving.Count() {
		return claim.Deny, t.denying
	}
	return claim.Approve, t.approving
}
