package display

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/cli/evaluation"
)

// maxListedChanges limits the changes in the text of a policy report. The JSON has all of them.
const maxListedChanges = 20

// WritePolicyReport writes the result of a policy test as text.
func WritePolicyReport(output io.Writer, report *evaluation.PolicyReport) error {
	table := newTable(output)
	fmt.Fprintf(table, "%d of %d outcomes would change.\n", len(report.Changes), report.DecisionCount)
	writeSkippedCount(table, report.SkippedCount)
	if report.UnknownVoteCount > 0 {
		fmt.Fprintf(table, "%d answers that the recorded policy rejected are not on record, and count as abstentions.\n", report.UnknownVoteCount)
	}
	transitions := map[string]int{}
	for _, change := range report.Changes {
		transitions[fmt.Sprintf("%s to %s", formatOutcomeType(change.Recorded), formatOutcomeType(change.Candidate))]++
	}
	writeCounts(table, "CHANGE", transitions)
	writeCounts(table, "REFUSED FOR", report.Refusals)
	if len(report.Failures) > 0 {
		fmt.Fprintln(table, "\nFAILED RULE\tCLAIMS\tVOTES\tFIRST FAILURE")
	}
	for _, name := range slices.Sorted(maps.Keys(report.Failures)) {
		failures := report.Failures[name]
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", name, failures.ClaimCount, failures.VoteCount, escapeText(failures.FirstClaimID+": "+failures.FirstError))
	}
	if len(report.Changes) > 0 {
		fmt.Fprintln(table, "\nCLAIM\tATTEMPT\tRECORDED\tCANDIDATE\tFAILED RULES")
	}
	for _, change := range report.Changes[:min(len(report.Changes), maxListedChanges)] {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", escapeText(change.ClaimID), change.Attempt,
			formatReplayedOutcome(change.Recorded), formatReplayedOutcome(change.Candidate), joinText(change.FailedRules))
	}
	if omittedCount := len(report.Changes) - maxListedChanges; omittedCount > 0 {
		fmt.Fprintf(table, "--json lists the other %d changes.\n", omittedCount)
	}
	return table.Flush()
}

func writeSkippedCount(output io.Writer, count int) {
	if count > 0 {
		fmt.Fprintf(output, "%d further decisions have no claim in the export.\n", count)
	}
}

func formatOutcomeType(outcome evaluation.Outcome) string {
	if outcome.Hold != "" {
		return fmt.Sprintf("%s (held for %s)", outcome.Outcome, outcome.Hold)
	}
	return string(outcome.Outcome)
}

func formatReplayedOutcome(outcome evaluation.Outcome) string {
	parts := []string{formatOutcomeType(outcome), outcome.Verdict.String(), string(outcome.AbortReason)}
	if outcome.Outcome == claim.SemanticCommit {
		parts = append(append(parts, formatDollars(outcome.PayoutCents)), outcome.ReasonCodes...)
	}
	return joinText(slices.DeleteFunc(parts, func(part string) bool { return part == "" }))
}

func writeCounts(table io.Writer, heading string, counts map[string]int) {
	if len(counts) > 0 {
		fmt.Fprintf(table, "\n%s\tCLAIMS\n", heading)
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(table, "%s\t%d\n", escapeText(name), counts[name])
	}
}

// WriteModelReport writes the result of a model evaluation as text.
func WriteModelReport(output io.Writer, report *evaluation.ModelReport) error {
	const candidateName = "(candidate)"
	table, candidate, families := newTable(output), report.Candidate, maps.Clone(report.Families)
	if candidate != nil {
		families[candidateName] = &candidate.FamilyErrors
	}
	names := slices.Sorted(maps.Keys(families))
	fmt.Fprintf(table, "The right answer is a resolution for %d claims, a review for %d and the semantic commit for %d.\n",
		report.ResolvedCount, report.ReviewedCount, report.ClaimCount-report.ResolvedCount-report.ReviewedCount)
	if report.UnresolvedCount > 0 {
		fmt.Fprintf(table, "%d claims have none of these. Errors of two families usually prevent a commit, so resolve these claims to count such errors.\n", report.UnresolvedCount)
	}
	if report.UnusedReviewCount > 0 {
		fmt.Fprintf(table, "Reviews outside the random sample, which do not count: %d. --since and --until must be those of that sample.\n", report.UnusedReviewCount)
	}
	writeSkippedCount(table, report.SkippedCount)
	fmt.Fprintln(table, "\nFAMILY\tDIVERGENT ANSWERS\tCLAIMS WITH A SHARED ERROR")
	for _, name := range names {
		family := families[name]
		fmt.Fprintf(table, "%s\t%s\t%s\n", escapeText(name), formatRatio(family.DivergentCount, family.AnswerCount), formatRatio(family.SharedErrorCount, family.ClaimCount))
	}
	fmt.Fprintln(table, "\nPAIR\tCLAIMS\tBOTH WRONG\tIF INDEPENDENT\tSAME WRONG ANSWER")
	for _, name := range names {
		for _, other := range names {
			if overlap := families[name].Overlaps[other]; overlap != nil && (name < other || name == candidateName) {
				fmt.Fprintf(table, "%s\t%d\t%d\t%.2f\t%d\n", joinText([]string{name, other}),
					overlap.ClaimCount, overlap.BothWrongCount, overlap.ComputeExpectedCount(), overlap.SameAnswerCount)
			}
		}
	}
	if candidate != nil {
		fmt.Fprintf(table, "\nabstentions\t%s\n", formatRatio(candidate.AskedCount-candidate.AnswerCount, candidate.AskedCount))
		fmt.Fprintf(table, "latency\tp50 %d ms, p99 %d ms\n", candidate.MedianLatencyMs, candidate.TailLatencyMs)
		fmt.Fprintf(table, "tokens\t%d prompt and %d completion, in %d calls\n", candidate.PromptTokenCount, candidate.CompletionTokenCount, candidate.CallCount)
		writeCounts(table, "ABSTENTION REASON", candidate.Abstentions)
	}
	return table.Flush()
}

func formatRatio(count, total int) string {
	return fmt.Sprintf("%d of %d (%.2f%%)", count, total, 100*float64(count)/float64(max(total, 1)))
}
