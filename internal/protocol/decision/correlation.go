package decision

import (
	"fmt"
	"slices"
)

// ListCorrelatedPairs returns the pairs of replicas that form no contest, in ascending order.
func (input Input) ListCorrelatedPairs() (pairs [][2]int) {
	for replica := range input.Ballots {
		for other := range input.Ballots[replica].CorrelatedWith.All() {
			if replica < other {
				pairs = append(pairs, [2]int{replica, other})
			}
		}
	}
	return pairs
}

// SetCorrelatedPairs is the inverse of ListCorrelatedPairs, on ballots that have no such pair yet.
func (input Input) SetCorrelatedPairs(pairs [][2]int) error {
	for _, pair := range pairs {
		if 0 <= pair[0] && pair[0] < pair[1] && pair[1] < len(input.Ballots) {
			input.Ballots[pair[0]].CorrelatedWith.Add(pair[1])
			input.Ballots[pair[1]].CorrelatedWith.Add(pair[0])
		}
	}
	if !slices.Equal(pairs, input.ListCorrelatedPairs()) {
		return fmt.Errorf("correlated_pairs must hold distinct pairs of the replicas 0 to %d, in ascending order", len(input.Ballots)-1)
	}
	return nil
}

// AreCorrelated reports whether replica and other list each other in CorrelatedWith.
func AreCorrelated(ballots []Ballot, replica, other int) bool {
	return ballots[replica].CorrelatedWith.Contains(other) && ballots[other].CorrelatedWith.Contains(replica)
}
