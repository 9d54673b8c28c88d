package display

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/record"
)

// WriteWaiverEffect explains what action on replicas does to the committee that had status before it.
func WriteWaiverEffect(output io.Writer, status *record.Status, action string, replicas []int) {
	replicas = slices.Compact(slices.Sorted(slices.Values(replicas)))
	fmt.Fprintf(output, "effect on committee %d: ", status.Committee)
	if action == record.ActionRemoveWaiver {
		fmt.Fprintf(output, "payments wait for the ballots of replicas %s, and their contests count. What is already owed stays owed.\n", formatReplicas(replicas))
		return
	}
	fmt.Fprintf(output, "a claim is paid despite the missing ballots and the abstentions of replicas %s, even if they would dispute it.", formatReplicas(replicas))
	if action == record.ActionAddDissentWaiver {
		fmt.Fprintln(output, " Their contests are ignored too; run quorate retry for the claims that they have aborted.")
	} else {
		fmt.Fprintln(output, " A contest that they cast in time counts.")
	}
	for _, index := range replicas {
		replica := &status.Replicas[index]
		fmt.Fprintf(output, "  before the waiver, replica %d is awaited by %s and holds %s\n", index, formatTotal(replica.Awaited), formatTotal(replica.Held))
		if replica.Abstained.Count > 0 {
			fmt.Fprintf(output, "  its abstentions hold %s\n", formatTotal(replica.Abstained))
		}
	}
	fmt.Fprintf(output, "  to end the waiver: %s\n", formatWaiverCommand("remove-waiver", status, replicas))
}

// addWaitingRows describes the waiting claims and the silent replicas for which they wait.
func addWaitingRows(table io.Writer, status *record.Status) {
	if status.Waiting.Count == 0 {
		fmt.Fprint(table, "waiting\tno claim awaits ballots\n")
		return
	}
	fmt.Fprintf(table, "waiting\t%s; quorate waiting lists them\n", formatTotal(status.Waiting))
	var silent []int
	for _, replica := range status.Replicas {
		if !replica.IsAwaited() {
			continue
		}
		fmt.Fprintf(table, "\treplica %d is awaited by %s\n", replica.Index, formatTotal(replica.Awaited))
		// A replica that is only behind catches up without a waiver.
		if !replica.Responsive || !replica.ModelAvailable {
			silent = append(silent, replica.Index)
		}
	}
	if len(silent) > 0 {
		fmt.Fprintf(table, "\trepair replicas %s, or pay without their ballots: %s\n", formatReplicas(silent), suggestWaiver(status, silent, ""))
	}
}

// addAbstentionRows describes the replicas whose abstentions hold claims.
func addAbstentionRows(table io.Writer, status *record.Status) {
	var abstainers []int
	for _, replica := range status.Replicas {
		if replica.Abstained.Count > 0 && replica.Waiver == "" && replica.IsVoter() && replica.Standing != record.Excluded {
			fmt.Fprintf(table, "abstained\tthe abstentions of replica %d hold %s\n", replica.Index, formatTotal(replica.Abstained))
			abstainers = append(abstainers, replica.Index)
		}
	}
	if len(abstainers) > 0 {
		fmt.Fprintf(table, "\tresolve quorate queue --cause %s, or pay without those answers: %s\n", claim.Abstentions, suggestWaiver(status, abstainers, ""))
	}
}

// addWaiverRows describes the replicas that abstain, are marked or are waived.
func addWaiverRows(table io.Writer, status *record.Status) {
	addAbstentionRows(table, status)
	var dissenting, returned []int
	for _, replica := range status.Replicas {
		if replica.Role == cluster.Removed && replica.Held.Count > 0 && replica.Waiver == "" {
			fmt.Fprintf(table, "removed\tthe earlier contests of replica %d hold %s; if they are wrong: %s\n",
				replica.Index, formatTotal(replica.Held), suggestWaiver(status, []int{replica.Index}, " --dissent"))
		} else if replica.IsMarked() {
			fmt.Fprintf(table, "marked\treplica %d holds %s; adjusters have upheld %d of its %d resolved contests\n",
				replica.Index, formatTotal(replica.Held), replica.UpheldContestCount, replica.ResolvedContestCount)
			if replica.Held.Count > 0 && replica.Waiver != claim.WaivedWithDissent {
				dissenting = append(dissenting, replica.Index)
			}
		}
	}
	if len(dissenting) > 0 {
		fmt.Fprintf(table, "\treview a sample of quorate queue --cause %s; if those replicas are wrong: %s\n", claim.DiscountedDissent, suggestWaiver(status, dissenting, " --dissent"))
	}
	for _, replica := range status.Replicas {
		switch replica.Waiver {
		case claim.WaivedWithDissent:
			fmt.Fprintf(table, "waiver\tthe missing ballots and the contests of replica %d are waived\n", replica.Index)
		case claim.WaivedByAdmin:
			fmt.Fprintf(table, "waiver\tthe missing ballots and the abstentions of replica %d are waived\n", replica.Index)
			if replica.IsVoting() {
				returned = append(returned, replica.Index)
			}
		}
	}
	if len(returned) > 0 {
		fmt.Fprintf(table, "\treplicas %s vote, and need no waiver: %s\n", formatReplicas(returned), formatWaiverCommand("remove-waiver", status, returned))
	}
}

// suggestWaiver returns the command that waives replicas, unless the committee would refuse it.
func suggestWaiver(status *record.Status, replicas []int, flags string) string {
	waivedCount := len(replicas)
	for _, replica := range status.Replicas {
		if replica.Waiver != "" && !slices.Contains(replicas, replica.Index) {
			waivedCount++
		}
	}
	if waivedCount > status.FaultBudget.Limit {
		return fmt.Sprintf("quorate admin add-waiver%s, but at most %d replicas can have a waiver", flags, status.FaultBudget.Limit)
	}
	return formatWaiverCommand("add-waiver", status, replicas) + flags
}

func formatWaiverCommand(name string, status *record.Status, replicas []int) string {
	return fmt.Sprintf("quorate admin %s DIR/admin --committee %d --replica %s", name, status.Committee, formatReplicas(replicas))
}

// formatReplicas returns replicas as the value of --replica.
func formatReplicas(replicas []int) string {
	return escapeText(strings.ReplaceAll(strings.Trim(fmt.Sprint(replicas), "[]"), " ", ","))
}

func formatTotal(total record.CommitTotal) string {
	if total.Count == 1 {
		return fmt.Sprintf("1 claim (%s)", formatDollars(total.Cents))
	}
	return fmt.Sprintf("%d claims (%s)", total.Count, formatDollars(total.Cents))
}
