package display

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/lorvane/quorate/client"
)

// WriteTimeline writes the certified events of an attempt, and then the replicas' own reports.
func WriteTimeline(output io.Writer, timeline *client.Timeline) error {
	certified, table := &timeline.Certified, newTable(output)
	start := cmp.Or(certified.AdmissionTime, certified.DecisionTime)
	formatOffset := func(instant time.Time) string {
		if instant.IsZero() {
			return "-"
		}
		return fmt.Sprintf("%+.2f s", instant.Sub(start).Seconds())
	}
	WriteSimulationWarning(output, timeline.Simulated)
	fmt.Fprintf(table, "%s, attempt %d: %s\n\nCertified, from %s:\n", timeline.ClaimID, timeline.Attempt, timeline.Outcome, formatTime(start))
	if certified.LineMilliseconds > 0 {
		fmt.Fprintf(table, "  %s\tjoined the admission queue\n", formatOffset(start.Add(-time.Duration(certified.LineMilliseconds)*time.Millisecond)))
	}
	if !certified.AdmissionTime.IsZero() {
		fmt.Fprintf(table, "  %s\tadmitted\n", formatOffset(start))
	}
	for _, ballot := range certified.Ballots {
		fmt.Fprintf(table, "  %s\tballot of replica %d (%s)\n", formatOffset(ballot.Time), ballot.Replica, escapeText(ballot.Family))
	}
	fmt.Fprintf(table, "  %s\tdecided. %s\n", formatOffset(certified.DecisionTime), certified.DecisionWait)
	fmt.Fprintf(table, "  %s\t%s\n", formatOffset(certified.EffectTime), certified.PaymentWait)
	reported := timeline.Reported
	if reported == nil {
		fmt.Fprintln(table, "\nThe votes, and with them the replicas' reports of their tokens, are no longer stored.")
		return table.Flush()
	}
	fmt.Fprintln(table, "\nEach replica's own report, which is not certified:\n  REPLICA\tFAMILY\tCAST AT\tCOUNTED\tPROMPT TOKENS\tCOMPLETION TOKENS")
	for _, ballot := range reported.Ballots {
		counted := "in the decision"
		if ballot.Late {
			counted = "late"
		}
		fmt.Fprintf(table, "  %d\t%s\t%s\t%s\t%d\t%d\n", ballot.Replica, escapeText(ballot.Family), formatOffset(ballot.Time), counted, ballot.PromptTokens, ballot.CompletionTokens)
	}
	fmt.Fprintf(table, "  total\t\t\t\t%d\t%d\n", reported.PromptTokens, reported.CompletionTokens)
	return table.Flush()
}
