package display

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/lorvane/quorate/client"
)

var skipDescriptions = map[client.RetryStatus]string{
	client.RetryPending:           "a later submission awaits its decision",
	client.RetryLeased:            "an adjuster works on the claim",
	client.RetrySuperseded:        "a commit, a resolution or another submission follows the abort",
	client.RetryDisputed:          "dissent that is not waived would hold any commit",
	client.RetryAbstained:         "too many replicas abstained; quorate get shows why",
	client.RetryPolicyChanged:     "the policy has changed, so a person must decide",
	client.RetryAttemptLimit:      "the claim ID takes no further attempt",
	client.RetryLost:              "the claim was lost before it was archived",
	client.RetryDropped:           "the claim is older than the retention horizon",
	client.RetryPredatesMigration: "a person may have settled the claim before the migration",
}

// RetryReport writes and counts the outcomes of quorate retry.
type RetryReport struct {
	writer        ListWriter[client.RetryOutcome]
	isSubmitted   map[string]bool
	skippedCounts map[client.RetryStatus]int
}

// NewRetryReport returns a report that writes a table, or JSON Lines if isJSON is set.
func NewRetryReport(output io.Writer, isJSON bool) *RetryReport {
	formatRow := func(outcome *client.RetryOutcome) string {
		if outcome.Status == client.RetrySubmitted {
			return fmt.Sprintf("%s\tsubmitted attempt %d\n", outcome.ClaimID, outcome.Attempt)
		}
		return fmt.Sprintf("%s\tskipped: %s\n", outcome.ClaimID, outcome.Status)
	}
	return &RetryReport{*newListWriter(output, isJSON, "CLAIM\tACTION\n", formatRow), map[string]bool{}, map[client.RetryStatus]int{}}
}

// WritePage omits the claims that an earlier page has submitted, which reappear if its cursor preceded them.
func (r *RetryReport) WritePage(outcomes []client.RetryOutcome) error {
	outcomes = slices.DeleteFunc(outcomes, func(outcome client.RetryOutcome) bool { return r.isSubmitted[outcome.ClaimID] })
	for _, outcome := range outcomes {
		if outcome.Status == client.RetrySubmitted {
			r.isSubmitted[outcome.ClaimID] = true
		} else {
			r.skippedCounts[outcome.Status]++
		}
	}
	return r.writer.WritePage(outcomes)
}

// WriteSummary writes the count of each status.
func (r *RetryReport) WriteSummary(output io.Writer) {
	fmt.Fprintf(output, "submitted: %d\n", len(r.isSubmitted))
	for _, status := range slices.Sorted(maps.Keys(r.skippedCounts)) {
		fmt.Fprintf(output, "skipped as %s: %d (%s)\n", status, r.skippedCounts[status], skipDescriptions[status])
	}
}
