package gateway

import (
	"context"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
)

func describeCommitteeGauge(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, append([]string{"committee"}, labels...), nil)
}

var (
	reachableNodesGauge    = describeCommitteeGauge("quorate_gateway_reachable_nodes", "Nodes that currently serve this gateway.")
	committeeUpGauge       = describeCommitteeGauge("quorate_committee_up", "1 if a quorum reports its status and completes rounds. The other committee metrics need only the status.")
	epochGauge             = describeCommitteeGauge("quorate_committee_epoch", "Number of changes of the replicas, their keys and the admin keys.")
	logSizeGauge           = describeCommitteeGauge("quorate_committee_log_size", "Records in the log.")
	archivedSizeGauge      = describeCommitteeGauge("quorate_committee_archived_size", "Records that a quorum has found in a bucket, after which payments wait. Absent without an archive.")
	undecidedGauge         = describeCommitteeGauge("quorate_committee_undecided_claims", "Admitted attempts without a decision.")
	simulatedGauge         = describeCommitteeGauge("quorate_committee_simulated", "1 if the decisions come from simulated models.")
	supportMarginGauge     = describeCommitteeGauge("quorate_committee_cautious", "1 while a rival answer of two families prevents a commit, as it always does from rules version 5.")
	faultLimitGauge        = describeCommitteeGauge("quorate_fault_budget_limit", "Faulty replicas that the committee tolerates.")
	faultsGauge            = describeCommitteeGauge("quorate_fault_budget_used", "Faulty replicas by cause.", "cause")
	faultsRemainingGauge   = describeCommitteeGauge("quorate_fault_budget_remaining", "Further faulty replicas that the committee tolerates.")
	baselineGauge          = describeCommitteeGauge("quorate_family_baseline", "Expected fraction of divergent votes.", "family")
	promptVersionGauge     = describeCommitteeGauge("quorate_family_prompt_version_info", "1 for each prompt version in use.", "family", "prompt_version")
	replicaStatusGauge     = describeCommitteeGauge("quorate_replica_standing", "1 for the replica's status and 0 for the others.", "replica", "family", "standing")
	statusReasonGauge      = describeCommitteeGauge("quorate_replica_standing_reason_info", "1 for the cause of a replica status other than active.", "replica", "family", "reason")
	divergenceGauge        = describeCommitteeGauge("quorate_replica_divergence", "Recent fraction of divergent votes.", "replica", "family")
	replicaResponsiveGauge = describeCommitteeGauge("quorate_replica_responsive", "0 if the replica is excluded, or its recent blocks or votes are missing.", "replica", "family")
	replicaReachableGauge  = describeCommitteeGauge("quorate_replica_reachable", "1 if the voter currently serves this gateway.", "replica", "family")
	replicaVotingGauge     = describeCommitteeGauge("quorate_replica_voting", "0 if the replica is unresponsive, stalled or behind, or its model is unavailable.", "replica", "family")
	waitingClaimsGauge     = describeCommitteeGauge("quorate_waiting_claims", "Commits that await ballots.")
	waitingCentsGauge      = describeCommitteeGauge("quorate_waiting_cents", "Sum by which the commits that await ballots would raise the totals owed.")
	awaitedClaimsGauge     = describeCommitteeGauge("quorate_replica_awaited_claims", "Waiting commits that lack the replica's ballot, unless that is waived.", "replica", "family")
	awaitedCentsGauge      = describeCommitteeGauge("quorate_replica_awaited_cents", "Sum of the amounts of the commits that await the replica.", "replica", "family")
	heldClaimsGauge        = describeCommitteeGauge("quorate_replica_held_claims", "Open commits that the replica contests.", "replica", "family")
	heldCentsGauge         = describeCommitteeGauge("quorate_replica_held_cents", "Sum of the amounts of the open commits that the replica contests.", "replica", "family")
	markedGauge            = describeCommitteeGauge("quorate_replica_marked", "1 if the replica's contests are discounted, alone or in a pair.", "replica", "family")
	waiverGauge            = describeCommitteeGauge("quorate_replica_waiver", "1 for the kind of the admin's waiver of the replica, and otherwise 0.", "replica", "family", "kind")
)

// statusCollector exports the merged status of each committee when it is scraped.
type statusCollector struct {
	client *client.Client
	// statuses has nil for a committee without a quorum.
	statuses scrapeCache[[]*record.Status]
}

// Describe sends nothing, which makes the collector unchecked: its series depend on the status.
func (*statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c *statusCollector) Collect(output chan<- prometheus.Metric) {
	reachable := c.client.ListResponsiveNodes()
	for committee, status := range c.statuses.getValue(c.readStatuses) {
		setGauge := func(description *prometheus.Desc, value float64, labels ...string) {
			output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, slices.Concat([]string{strconv.Itoa(committee)}, labels)...)
		}
		setGauge(reachableNodesGauge, float64(len(reachable[committee])))
		setGauge(committeeUpGauge, convertBool(status != nil && c.client.IsDeciding(committee)))
		if status != nil {
			exportStatus(status, setGauge)
			for _, replica := range status.ListVoters() {
				setGauge(replicaReachableGauge, convertBool(slices.Contains(reachable[committee], replica.Index)), strconv.Itoa(replica.Index), replica.Family)
			}
		}
	}
}

func (c *statusCollector) readStatuses(ctx context.Context) []*record.Status {
	statuses := make([]*record.Status, len(c.client.ListResponsiveNodes()))
	var reads sync.WaitGroup
	for committee := range statuses {
		reads.Go(func() {
			if status, err := c.client.GetCommitteeStatus(ctx, committee); err == nil {
				statuses[committee] = &status
			}
		})
	}
	reads.Wait()
	return statuses
}

func exportStatus(status *record.Status, setGauge func(description *prometheus.Desc, value float64, labels ...string)) {
	setGauge(epochGauge, float64(status.Epoch))
	setGauge(logSizeGauge, float64(status.LogSize))
	if status.ArchivedLogSize != nil {
		setGauge(archivedSizeGauge, float64(*status.ArchivedLogSize))
	}
	setGauge(undecidedGauge, float64(status.UndecidedCount))
	setGauge(simulatedGauge, convertBool(status.Simulated))
	setGauge(supportMarginGauge, convertBool(status.Cautious))
	setGauge(waitingClaimsGauge, float64(status.Waiting.Count))
	setGauge(waitingCentsGauge, float64(status.Waiting.Cents))
	budget := status.FaultBudget
	setGauge(faultLimitGauge, float64(budget.Limit))
	setGauge(faultsGauge, float64(budget.Excluded), "excluded")
	setGauge(faultsGauge, float64(budget.Unresponsive), "unresponsive")
	setGauge(faultsGauge, float64(budget.Abstaining), "abstaining")
	setGauge(faultsGauge, float64(budget.Stalled), "stalled")
	setGauge(faultsGauge, float64(budget.Unavailable), "model_unavailable")
	setGauge(faultsGauge, float64(budget.Slow), "slow")
	setGauge(faultsRemainingGauge, float64(budget.Remaining))
	for _, family := range status.Families {
		setGauge(baselineGauge, family.Baseline, family.Name)
		for _, version := range slices.Compact(slices.Sorted(slices.Values(family.PromptVersions))) {
			setGauge(promptVersionGauge, 1, family.Name, version)
		}
	}
	for _, replica := range status.ListVoters() {
		index := strconv.Itoa(replica.Index)
		for _, replicaStatus := range []record.Standing{record.Active, record.Abstaining, record.Excluded} {
			setGauge(replicaStatusGauge, convertBool(replica.Standing == replicaStatus), index, replica.Family, replicaStatus.String())
		}
		if replica.Reason != "" {
			setGauge(statusReasonGauge, 1, index, replica.Family, replica.Reason)
		}
		setGauge(divergenceGauge, replica.Divergence, index, replica.Family)
		setGauge(replicaResponsiveGauge, convertBool(replica.Responsive && !replica.Slow), index, replica.Family)
		exportOpenCommits(&replica, func(description *prometheus.Desc, value float64, labels ...string) {
			setGauge(description, value, slices.Concat([]string{index, replica.Family}, labels)...)
		})
	}
	// The waiver of a removed replica still counts toward the limit, so its alert must continue.
	for _, replica := range status.Replicas {
		if !replica.IsVoter() && replica.Waiver != "" {
			setGauge(waiverGauge, 1, strconv.Itoa(replica.Index), replica.Family, string(replica.Waiver))
		}
	}
}

// exportOpenCommits exports the effect of replica on payments.
func exportOpenCommits(replica *record.ReplicaStatus, setGauge func(description *prometheus.Desc, value float64, labels ...string)) {
	var awaited record.CommitTotal
	if replica.IsAwaited() {
		awaited = replica.Awaited
	}
	setGauge(awaitedClaimsGauge, float64(awaited.Count))
	setGauge(awaitedCentsGauge, float64(awaited.Cents))
	setGauge(heldClaimsGauge, float64(replica.Held.Count))
	setGauge(heldCentsGauge, float64(replica.Held.Cents))
	setGauge(replicaVotingGauge, convertBool(replica.IsVoting()))
	setGauge(markedGauge, convertBool(replica.IsMarked()))
	for _, kind := range []claim.WaiverCause{claim.WaivedByAdmin, claim.WaivedWithDissent} {
		setGauge(waiverGauge, convertBool(replica.Waiver == kind), string(kind))
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
