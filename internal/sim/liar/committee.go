package liar

import (
	"time"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/sim/scenario"
)

// ListFamilyIndexes returns the family of each replica in a committee of s.
func ListFamilyIndexes(s *scenario.Scenario) []int {
	var indexes []int
	for index, family := range s.Models.Families {
		for range family.Temperatures {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// FindLiars returns the replicas of one committee that have behavior at the time elapsed.
func FindLiars(s *scenario.Scenario, behavior string, committee int, elapsed time.Duration) replicaset.Set {
	replicaCount := 0
	for _, family := range s.Models.Families {
		replicaCount += len(family.Temperatures)
	}
	var liars replicaset.Set
	for _, adversary := range s.Adversaries {
		for _, node := range adversary.Replicas {
			if adversary.Behavior == behavior && adversary.IsActive(elapsed) && node/replicaCount == committee {
				liars = liars.With(node % replicaCount)
			}
		}
	}
	return liars
}
