package calibration

import (
	"slices"

	"github.com/lorvane/quorate/cluster"
)

// AdaptTo returns the state for a later membership, and consumes s. Each family keeps its baseline, and each voter
// that stays in its family keeps its history.
func (s *State) AdaptTo(membership *cluster.Membership) *State {
	next := New(membership)
	next.parameters, next.abstaining, next.frequentBlockers = s.parameters, s.abstaining, s.frequentBlockers
	families, replicas := next.stored.Families, next.stored.Replicas
	for index, name := range next.familyNames {
		if previous := slices.Index(s.familyNames, name); previous >= 0 {
			families[index] = s.stored.Families[previous]
		}
	}
	copy(replicas, s.stored.Replicas)
	for _, replica := range replicas {
		if len(replica.PartnerSums) > 0 {
			replica.PartnerSums = append(replica.PartnerSums, make([]int64, len(replicas)-len(replica.PartnerSums))...)
		}
	}
	next.stored = s.stored
	next.stored.Families, next.stored.Replicas = families, replicas
	for index := range replicas {
		if !s.families.GetVoters().Contains(index) || next.familyOf[index] < 0 || s.familyNames[s.familyOf[index]] != membership.Replicas[index].Family {
			next.ResetReplica(index)
		}
	}
	next.deriveCorrelatedPairs()
	return next
}
