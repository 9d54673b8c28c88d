package calibration

import (
	"slices"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// Report describes the state for status and metrics. Rates are fractions.
type Report struct {
	Families []FamilyReport  `json:"families"`
	Replicas []ReplicaReport `json:"replicas"`
	// HasSupportMargin is true while a rival answer from two families prevents any commit.
	HasSupportMargin bool `json:"cautious"`
}

// FamilyReport describes one family.
type FamilyReport struct {
	Name     string  `json:"name"`
	Baseline float64 `json:"baseline"`
	// PromptVersions holds the distinct versions of the members, sorted.
	PromptVersions []string `json:"prompt_versions"`
}

// ReplicaReport describes one replica.
type ReplicaReport struct {
	// Divergence is the recent share of scored votes that differed from the other families.
	Divergence      float64 `json:"divergence"`
	ScoredCount     uint64  `json:"scored_count"`
	DivergentCount  uint64  `json:"divergent_count"`
	PromptVersion   string  `json:"prompt_version"`
	Abstaining      bool    `json:"abstaining"`
	FrequentBlocker bool    `json:"frequent_blocker,omitzero"`
	CorrelatedWith  []int   `json:"correlated_with,omitzero"`
	// Reason is the reason that the replica is abstaining.
	Reason string `json:"reason,omitempty"`
}

// GetReport returns the families in the membership's order, and the replicas by index.
func (s *State) GetReport() Report {
	report := Report{HasSupportMargin: s.GetSupportMargin() > 0}
	for index, family := range s.stored.Families {
		versions := []string{}
		for member := range s.families[index].All() {
			if version := s.stored.Replicas[member].PromptVersion; version != "" {
				versions = append(versions, version)
			}
		}
		slices.Sort(versions)
		report.Families = append(report.Families, FamilyReport{
			Name: s.familyNames[index], Baseline: convertToFraction(family.Baseline), PromptVersions: slices.Compact(versions),
		})
	}
	for index, replica := range s.stored.Replicas {
		report.Replicas = append(report.Replicas, ReplicaReport{
			Divergence: convertToFraction(replica.Rate), ScoredCount: replica.ScoredCount, DivergentCount: replica.DivergentCount,
			PromptVersion: replica.PromptVersion, Abstaining: s.IsAbstaining(index), Reason: replica.AbstainingReason,
		})
	}
	for index, mask := range s.correlatedPairs.GetMasks() {
		report.Replicas[index].CorrelatedWith = slices.Collect(replicaset.Set(mask).All())
		report.Replicas[index].FrequentBlocker = mask != 0 && s.frequentBlockers.Contains(index)
	}
	return report
}
