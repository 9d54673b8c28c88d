package decision

import (
	"fmt"
	"slices"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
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

func areCorrelated(ballots []Ballot, replica, other int) bool {
	return ballots[replica].CorrelatedWith.Contains(other) && ballots[other].CorrelatedWith.Contains(replica)
}

// canContest reports whether two of replicas are of different families and not correlated.
func (f Families) canContest(ballots []Ballot, replicas replicaset.Set) bool {
	for _, members := range f {
		for replica := range (replicas & members).All() {
			for other := range (replicas &^ members).All() {
				if !areCorrelated(ballots, replica, other) {
					return true
				}
			}
		}
	}
	return false
}
