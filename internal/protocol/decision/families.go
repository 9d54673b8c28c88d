package decision

import "github.com/lorvane/quorate/internal/protocol/replicaset"

// Families holds the members of each model family.
type Families []replicaset.Set

// GroupFamilies converts the family index of each replica to the members of each family. A negative index marks no voter.
func GroupFamilies(familyIndexes []int) Families {
	var families Families
	for replica, family := range familyIndexes {
		if family < 0 {
			continue
		}
		for len(families) <= family {
			families = append(families, 0)
		}
		families[family] = families[family].With(replica)
	}
	return families
}

// GetVoters returns the members of all families.
func (f Families) GetVoters() (voters replicaset.Set) {
	for _, members := range f {
		voters |= members
	}
	return voters
}

// CountRepresented returns the number of families that have a member in replicas.
func (f Families) CountRepresented(replicas replicaset.Set) int {
	familyCount := 0
	for _, members := range f {
		if members&replicas != 0 {
			familyCount++
		}
	}
	return familyCount
}
