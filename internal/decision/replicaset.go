package decision

import (
	"iter"
	"math/bits"
)

// ReplicaSet is a bit mask of replica indexes.
type ReplicaSet uint64

// With returns the set with replica added.
func (s ReplicaSet) With(replica int) ReplicaSet { return s | 1<<replica }

// Contains reports whether replica is in the set.
func (s ReplicaSet) Contains(replica int) bool { return s>>replica&1 == 1 }

// Count returns the number of replicas in the set.
func (s ReplicaSet) Count() int { return bits.OnesCount64(uint64(s)) }

// All yields the replica indexes in ascending order.
func (s ReplicaSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

// Families holds the members of each model family.
type Families []ReplicaSet

// GroupFamilies converts the family index of each replica to the members of each family.
func GroupFamilies(familyIndexes []int) Families {
	var families Families
	for replica, family := range familyIndexes {
		for len(families) <= family {
			families = append(families, 0)
		}
		families[family] = families[family].With(replica)
	}
	return families
}

// CountRepresented returns the number of families that have a member in replicas.
func (f Families) CountRepresented(replicas ReplicaSet) int {
	familyCount := 0
	for _, members := range f {
		if members&replicas != 0 {
			familyCount++
		}
	}
	return familyCount
}
