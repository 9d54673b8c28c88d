// Package display formats results and status reports for a terminal.
package display

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
)

const simulationWarning = "simulated models; do not pay on these decisions"

// WriteJSON writes value as one line.
func WriteJSON(output io.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}

// WriteJSONLines writes each of values as one line.
func WriteJSONLines[Value any](output io.Writer, values []Value) error {
	for _, value := range values {
		if err := WriteJSON(output, value); err != nil {
			return err
		}
	}
	return nil
}

// WriteResult writes one line for each field of result.
func WriteResult(output io.Writer, result *verify.Result) error {
	decision := result.Decision
	table := newTable(output)
	fmt.Fprintf(table, "claim\t%s (attempt %d, decision %d of its history)\n", decision.ClaimID, decision.Attempt, decision.Sequence)
	fmt.Fprintf(table, "outcome\t%s\n", decision.Outcome)
	switch decision.Outcome {
	case claim.SemanticCommit:
		cents := *decision.PayoutCents
		payout := message.NewPrinter(language.English).Sprintf("$%d.%02d", cents/100, cents%100)
		fmt.Fprintf(table, "verdict\t%s\npayout\t%s\nreason codes\t%s\n", decision.Verdict, payout, joinText(decision.ReasonCodes))
	case claim.VerdictCommit:
		fmt.Fprintf(table, "verdict\t%s\npayout\tnone authorized; the replicas agreed on the verdict only\n", decision.Verdict)
	case claim.Abort:
		fmt.Fprintf(table, "abort reason\t%s\n", decision.AbortReason)
	}
	if len(decision.Supporters) > 0 {
		fmt.Fprintf(table, "supporters\t%s\n", strings.Trim(fmt.Sprint(decision.Supporters), "[]"))
	}
	if result.SupersededBy != "" {
		fmt.Fprintf(table, "superseded by\t%s\n", result.SupersededBy)
	}
	fmt.Fprintf(table, "log index\t%d\n", result.Certificate.Index)
	if decision.Simulated {
		fmt.Fprintf(table, "warning\t%s\n", simulationWarning)
	}
	return table.Flush()
}

// WriteStatus writes the summary, the replicas and the families of one committee.
func WriteStatus(output io.Writer, status *api.StatusResponse) error {
	table := newTable(output)
	fmt.Fprintf(table, "committee\t%d of cluster %s, epoch %d\n", status.Committee, status.ClusterID, status.Epoch)
	if status.Simulated {
		fmt.Fprintf(table, "warning\t%s\n", simulationWarning)
	}
	budget := status.FaultBudget
	fmt.Fprintf(table, "fault budget\t%d of %d remaining (%d excluded, %d unresponsive, %d abstaining)\n",
		budget.Remaining, budget.Limit, budget.Excluded, budget.Unresponsive, budget.Abstaining)
	if status.Cautious {
		fmt.Fprint(table, "caution\tdrift or shared errors have raised the threshold of contested claims\n")
	}
	fmt.Fprintf(table, "nodes\t%d of %d reachable from the gateway\n", status.ReachableNodes, len(status.Replicas))
	fmt.Fprintf(table, "log\t%d records, %d claims undecided\n", status.LogSize, status.UndecidedCount)
	fmt.Fprintf(table, "policy\t%s\n", status.PolicyDigest)
	names := make([]string, len(status.ClientKeys))
	for index, key := range status.ClientKeys {
		names[index] = key.Name
	}
	fmt.Fprintf(table, "client keys\t%s\n", joinText(names))

	fmt.Fprint(table, "\nREPLICA\tFAMILY\tTEMPERATURE\tRESPONSIVE\tDIVERGENCE\tSCORED\tPROMPT\tSTANDING\n")
	for _, replica := range status.Replicas {
		standing := replica.Standing.String()
		if replica.Reason != "" {
			standing += " (" + escapeText(replica.Reason) + ")"
		}
		fmt.Fprintf(table, "%d\t%s\t%g\t%t\t%.1f%%\t%d\t%s\t%s\n", replica.Index, escapeText(replica.Family), replica.Temperature,
			replica.Responsive, 100*replica.Divergence, replica.ScoredCount, escapeText(replica.PromptVersion), standing)
	}
	fmt.Fprint(table, "\nFAMILY\tBASELINE\tPROMPTS\n")
	for _, family := range status.Families {
		fmt.Fprintf(table, "%s\t%.1f%%\t%s\n", escapeText(family.Name), 100*family.Baseline, joinText(family.PromptVersions))
	}
	return table.Flush()
}

func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// escapeText keeps a string that a replica chose, such as a prompt version, from controlling the
// terminal or adding rows.
func escapeText(text string) string {
	if text == "" {
		return "-"
	}
	quoted := strconv.Quote(text)
	return quoted[1 : len(quoted)-1]
}

func joinText(texts []string) string { return escapeText(strings.Join(texts, ", ")) }

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.UTC().Format(time.RFC3339)
}
