package ledger

import (
	"slices"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
)

// reasonEvidence is the reason of an excluded standing; the exclusion record has the details.
const reasonEvidence = "evidence"

// GetStatus describes the committee as of the last commit executed.
func (l *Ledger) GetStatus() record.Status {
	status := record.Status{
		Committee: l.committee, Epoch: l.membership.Epoch, Simulated: l.config.Simulated,
		CommitIndex: l.state.CommitIndex, LogSize: l.GetLogSize(), AdminSequence: l.state.AdminSequence,
		UndecidedCount: l.GetUndecidedCount(), PolicyDigest: l.policy.GetDigest(),
		ExclusionRecords: slices.Clone(l.state.ExclusionRecords),
	}
	report, current := l.calibration.GetReport(), l.conditions
	status.Cautious = report.Cautious
	for index, replica := range l.membership.Replicas {
		scores, newest := report.Replicas[index], l.state.Replicas[index].Report
		if l.IsExcluded(index) {
			scores.Reason = reasonEvidence
		}
		status.Replicas = append(status.Replicas, record.ReplicaStatus{
			Index: index, Family: replica.Family, Temperature: replica.Temperature,
			Address: replica.Address, VerifierKey: replica.VerifierKey,
			Standing: getStanding(current.excludedMask, current.abstainingMask, index), Reason: scores.Reason,
			Responsive: !hasReplica(current.excludedMask|current.silentMask|current.muteMask|current.laggingMask, index),
			Divergence: scores.Divergence, ScoredCount: scores.ScoredCount, DivergentCount: scores.DivergentCount,
			PromptVersion: scores.PromptVersion, ModelAvailable: !newest.GetModelUnavailable(),
			Version: newest.GetSoftwareVersion(), MaxRulesVersion: newest.GetMaxRulesVersion(),
		})
	}
	for _, family := range report.Families {
		status.Families = append(status.Families, record.FamilyStatus{Name: family.Name, Baseline: family.Baseline, PromptVersions: family.PromptVersions})
	}
	for _, client := range l.state.Clients {
		status.ClientKeys = append(status.ClientKeys, cluster.ClientKey{Name: client.Name, PublicKey: client.PublicKey})
	}
	status.FaultBudget = record.NewFaultBudget(status.Replicas)
	return status
}
