// Package replicaset implements sets of replica indexes below cluster.MaxReplicaCount.
package replicaset

import (
	"iter"
	"math/bits"
	"slices"
)

// Set is a bit mask of replica indexes. The bitwise operators compute unions and intersections.
type Set uint64

// With returns the set with replica added.
func (s Set) With(replica int) Set { return s | 1<<replica }

// Add inserts replica.
func (s *Set) Add(replica int) { *s = s.With(replica) }

// Remove deletes replica.
func (s *Set) Remove(replica int) { *s &^= 1 << replica }

// SetMember inserts replica if isMember is true, and deletes it otherwise.
func (s *Set) SetMember(replica int, isMember bool) {
	s.Remove(replica)
	if isMember {
		s.Add(replica)
	}
}

// Contains reports whether replica is in the set.
func (s Set) Contains(replica int) bool { return s>>replica&1 == 1 }

// Count returns the number of replicas in the set.
func (s Set) Count() int { return bits.OnesCount64(uint64(s)) }

// All yields the replica indexes in ascending order.
func (s Set) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

// New returns the set of replicas.
func New(replicas ...int) (s Set) {
	for _, replica := range replicas {
		s.Add(replica)
	}
	return s
}

// ListReplicas returns the replica indexes in ascending order, or nil.
func (s Set) ListReplicas() []int { return slices.Collect(s.All()) }
