package settlement

import (
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// recordSupport updates the unsupported counts if a quorum of the first ballots of closing agree. That
// resets the counts of a quorum, so at most f replicas have one.
func (s *Settler) recordSupport(closing *tally.Tally) {
	maxCount := s.state.GetRules().Ledger.MaxUnsupportedCount
	if maxCount == 0 {
		return
	}
	for index := range closing.CountedVotes {
		supporterMask := findFirstSupporters(closing, closing.CountedVotes[index].GetForm())
		if bits.OnesCount64(supporterMask) < s.state.Membership.GetQuorum() {
			continue
		}
		for replica, author := range s.state.Replicas {
			if author.AvailableCapacity != nil && replicaset.Set(supporterMask).Contains(replica) {
				author.AvailableCapacity.UnsupportedCount = 0
			} else if author.AvailableCapacity != nil {
				author.AvailableCapacity.UnsupportedCount = min(author.AvailableCapacity.UnsupportedCount+1, maxCount)
			}
		}
		return
	}
}

func findFirstSupporters(t *tally.Tally, form claim.Form) (supporterMask uint64) {
	for index := range t.CountedVotes {
		if vote := &t.CountedVotes[index]; form.Verdict != claim.NoVerdict && !vote.IsSecond && decision.Agree(new(vote.GetForm()), &form, t.Policy) {
			supporterMask |= 1 << vote.Replica
		}
	}
	return supporterMask & t.GetCastMask()
}
