package display

import (
	"fmt"
	"io"
	"strings"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
)

// WriteStatus writes the summary, the replicas and the families of one committee.
func WriteStatus(output io.Writer, status *api.StatusResponse) error {
	table := newTable(output)
	fmt.Fprintf(table, "committee\t%d of cluster %s, epoch %d\n", status.Committee, status.ClusterID, status.Epoch)
	if status.Simulated {
		fmt.Fprintf(table, "warning\t%s\n", simulationWarning)
	}
	if status.NotReadyReason != "" {
		fmt.Fprintf(table, "not ready\t%s\n", escapeText(status.NotReadyReason))
	}
	budget := status.FaultBudget
	fmt.Fprintf(table, "fault budget\t%d of %d remaining (%d excluded, %d unresponsive, %d stalled, %d without a model, %d slow, %d abstaining)\n",
		budget.Remaining, budget.Limit, budget.Excluded, budget.Unresponsive, budget.Stalled, budget.Unavailable, budget.Slow, budget.Abstaining)
	fmt.Fprintf(table, "nodes\t%d of %d reachable from the gateway\n", status.ReachableNodes, len(status.ListVoters()))
	for _, node := range status.Nodes {
		if problems := describeNodeProblems(node); problems != "" {
			fmt.Fprintf(table, "node %d\t%s\n", node.Index, problems)
		}
	}
	for _, replica := range status.Replicas {
		if replica.Slow {
			fmt.Fprintf(table, "node %d\tis behind, so decisions do not wait for its ballots; check its model, disk and link\n", replica.Index)
		}
	}
	fmt.Fprintf(table, "log\t%d records, %d claims undecided\n", status.LogSize, status.UndecidedCount)
	addWaitingRows(table, &status.Status)
	addWaiverRows(table, &status.Status)
	fmt.Fprintf(table, "policy\t%s\n", status.PolicyDigest)
	fmt.Fprintf(table, "rules\tversion %d\n", status.RulesVersion)
	if pending := status.FindPendingRulesVersion(); pending != 0 {
		fmt.Fprintf(table, "\trules %d await activation: upgrade every gateway and verifier, then run quorate admin activate-rules DIR/admin %[1]d\n", pending)
	}
	if status.LegalHoldCount > 0 || status.ErasedHistoryCount > 0 {
		fmt.Fprintf(table, "histories\t%d under a legal hold, %d erased\n", status.LegalHoldCount, status.ErasedHistoryCount)
	}
	if !status.RetentionHorizon.IsZero() {
		fmt.Fprintf(table, "retention\tclaims and votes before %s are dropped\n", formatTime(status.RetentionHorizon))
	}
	if len(status.Archives) > 0 {
		fmt.Fprintf(table, "archive\t%s\n", joinText(status.Archives))
	}
	if size := status.ArchivedLogSize; size != nil && *size < status.LogSize {
		fmt.Fprintf(table, "\tthe payments of the last %d records wait for quorate archiver\n", status.LogSize-*size)
	}
	names := make([]string, len(status.ClientKeys))
	for index, key := range status.ClientKeys {
		names[index] = key.Name
	}
	fmt.Fprintf(table, "client keys\t%s\n", joinText(names))
	fmt.Fprintf(table, "admin keys\t%d of %d must sign\n", status.Admins.Threshold, len(status.Admins.Keys))

	fmt.Fprint(table, "\nREPLICA\tFAMILY\tTEMPERATURE\tRESPONSIVE\tDIVERGENCE\tSCORED\tPROMPT\tVERSION\tRULES\tSTANDING\n")
	for _, replica := range status.ListVoters() {
		replicaStatus := replica.Standing.String()
		if replica.Reason != "" {
			replicaStatus += " (" + escapeText(replica.Reason) + ")"
		}
		if len(replica.CorrelatedWith) > 0 {
			replicaStatus += fmt.Sprintf("; dissent shared with %v is discounted", replica.CorrelatedWith)
		}
		fmt.Fprintf(table, "%d\t%s\t%g\t%t\t%.1f%%\t%d\t%s\t%s\t%d\t%s\n", replica.Index, escapeText(replica.Family), replica.Temperature,
			replica.Responsive, 100*replica.Divergence, replica.ScoredCount, escapeText(replica.PromptVersion), escapeText(replica.Version), replica.MaxRulesVersion, replicaStatus)
	}
	addLearnerRows(table, &status.Status)
	fmt.Fprint(table, "\nFAMILY\tBASELINE\tPROMPTS\n")
	for _, family := range status.Families {
		fmt.Fprintf(table, "%s\t%.1f%%\t%s\n", escapeText(family.Name), 100*family.Baseline, joinText(family.PromptVersions))
	}
	return table.Flush()
}

// describeNodeProblems returns an empty string for a healthy node.
func describeNodeProblems(node client.NodeHealth) string {
	if !node.Reachable {
		return node.Problem
	}
	var problems []string
	if node.Stalled {
		problems = append(problems, fmt.Sprintf("is stalled at %d certified records", node.CertifiedSize))
	}
	if !node.ModelAvailable {
		problems = append(problems, "has a model that does not answer")
	}
	if progress := node.ShardRebuildProgress; progress != nil {
		problems = append(problems, fmt.Sprintf("is verifying or rebuilding its rationale shards (%d%% done)", int(100**progress)))
	}
	if node.LostSegments > 0 || node.AtRiskSegments > 0 {
		problems = append(problems, fmt.Sprintf("finds %d rationale segments lost, and %d one disk from loss", node.LostSegments, node.AtRiskSegments))
	}
	return strings.Join(problems, "; ")
}
