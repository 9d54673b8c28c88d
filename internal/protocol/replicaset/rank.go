package replicaset

import (
	"cmp"
	"slices"
	"time"
)

// RankMembers returns the members of s in the order in which to ask them: by ascending cost, and those
// of equal cost in rotation after the replica previous. Every choice of a peer or a node uses it.
func (s Set) RankMembers(previous int, getCost func(replica int) time.Duration) []int {
	later := s >> (previous + 1) << (previous + 1)
	members := slices.AppendSeq(slices.AppendSeq(make([]int, 0, s.Count()), later.All()), (s &^ later).All())
	slices.SortStableFunc(members, func(a, b int) int { return cmp.Compare(getCost(a), getCost(b)) })
	return members
}
