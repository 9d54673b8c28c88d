package display

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/client/report"
)

// WriteSimulationWarning writes one line if isSimulated is set.
func WriteSimulationWarning(output io.Writer, isSimulated bool) {
	if isSimulated {
		fmt.Fprintln(output, "warning: "+simulationWarning)
	}
}

// NewClaimWriter returns a writer of a table, or of JSON Lines if isJSON is set.
func NewClaimWriter(output io.Writer, isJSON bool) *ListWriter[report.Claim] {
	return newListWriter(output, isJSON, "TIME\tCLAIM\tOUTCOME\tVERDICT\tCLAIMED\tPAYOUT\tPAYMENT\tHOLD\tFOLLOWED BY\tREVIEW\tMISSING REPLICAS\n", func(listed *report.Claim) string {
		payout, payment := "-", "-"
		if listed.PayoutCents != nil {
			payout = formatDollars(*listed.PayoutCents)
		}
		if listed.PaymentCents != nil {
			payment = formatSignedDollars(*listed.PaymentCents)
		}
		return strings.Join([]string{
			formatTime(listed.Time), listed.ClaimID, listed.Outcome, cmp.Or(string(listed.Action), listed.Verdict.String(), "-"), formatDollars(listed.ClaimedCents), payout, payment,
			escapeText(string(listed.Hold)), escapeText(listed.FollowedBy), escapeText(listed.Review), formatReplicas(listed.MissingReplicas),
		}, "\t") + "\n"
	})
}

func formatSignedDollars(cents int64) string {
	if cents < 0 {
		return "-" + formatDollars(-cents)
	}
	return formatDollars(cents)
}

// NewSampleWriter returns a writer of a table, or of JSON Lines if isJSON is set.
func NewSampleWriter(output io.Writer, isJSON bool) *ListWriter[report.SampledClaim] {
	return newListWriter(output, isJSON, "CLAIM\tDRAW\tREVIEWED\n", func(sampled *report.SampledClaim) string {
		return fmt.Sprintf("%s\t%.9f\t%t\n", sampled.ClaimID, sampled.Draw, sampled.Reviewed)
	})
}

// WritePaymentReport writes a table.
func WritePaymentReport(output io.Writer, payments report.PaymentReport) error {
	WriteSimulationWarning(output, payments.Simulated)
	table := newTable(output)
	fmt.Fprintln(table, "PERIOD\tDECISIONS\tINCREASES\tINCREASED BY\tDECREASES\tDECREASED BY\tNET")
	for _, sum := range payments.Periods {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%d\t%s\t%s\n", escapeText(sum.Period), sum.DecisionCount,
			sum.IncreaseCount, formatDollars(sum.IncreaseCents), sum.DecreaseCount, formatDollars(sum.DecreaseCents), formatSignedDollars(sum.NetCents))
	}
	return table.Flush()
}

// WriteTokenReport writes a table.
func WriteTokenReport(output io.Writer, tokens report.TokenReport) error {
	table := newTable(output)
	fmt.Fprintln(table, "PERIOD\tFAMILY\tBALLOTS\tPROMPT TOKENS\tCOMPLETION TOKENS")
	for _, sum := range tokens.Periods {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\n", sum.Period, escapeText(sum.Family), sum.BallotCount, sum.PromptTokens, sum.CompletionTokens)
	}
	fmt.Fprintln(table, "\nEach replica reports its own tokens. Those of the current minute are not included yet.")
	return table.Flush()
}

// WriteErrorReport writes a table.
func WriteErrorReport(output io.Writer, errors report.ErrorReport) error {
	formatInterval := func(interval report.Interval, format func(float64) string) string {
		if interval.Estimate == nil {
			return "-"
		}
		return fmt.Sprintf("%s (%s to %s)", format(*interval.Estimate), format(*interval.Low), format(*interval.High))
	}
	formatPercent := func(fraction float64) string { return fmt.Sprintf("%.2f%%", 100*fraction) }
	formatWholeDollars := func(cents float64) string {
		return strings.TrimSuffix(formatDollars(100*int64(math.Round(cents/100))), ".00")
	}
	WriteSimulationWarning(output, errors.Simulated)
	table := newTable(output)
	fmt.Fprintln(table, "PERIOD\tFAMILY\tCOMMITS\tREVIEWED\tSKIPPED\tWRONG\tRATE\tOVERPAID\tUNDERPAID")
	for _, row := range errors.Estimates {
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\t%d\t%s\t%s\t%s\n", escapeText(row.Period), escapeText(cmp.Or(row.Family, "(commits)")), row.CommitCount, row.ReviewedCount, row.SkippedCount,
			row.WrongCount, formatInterval(row.Rate, formatPercent), formatInterval(row.OverpaidCents, formatWholeDollars), formatInterval(row.UnderpaidCents, formatWholeDollars))
	}
	fmt.Fprintf(table, "\nThe intervals have %.0f%% confidence, and the dollars are for all commits of the period. A family's row shows what it would have paid alone.\n", 100*errors.Confidence)
	if errors.UnreadCount > 0 {
		fmt.Fprintf(table, "Reviewed commits that the families' rows omit, because their votes were not read in time: %d. Repeat the command.\n", errors.UnreadCount)
	}
	if len(errors.Estimates) > 0 && errors.Estimates[0].UnusedCount > 0 {
		fmt.Fprintf(table, "Reviews outside the sample, which do not count: %d. Review the commits in the order of \"quorate review sample\".\n", errors.Estimates[0].UnusedCount)
	}
	return table.Flush()
}

// WriteBlindClaim writes the terms and the narrative of a claim.
func WriteBlindClaim(output io.Writer, blind *client.BlindClaim) error {
	subject, table := blind.Claim, newTable(output)
	describeTerms := func(terms claim.Summary) string {
		return fmt.Sprintf("%s for a loss on %s", formatDollars(terms.ClaimedCents), terms.LossDate)
	}
	fmt.Fprintf(table, "claim\t%s\nclaimed\t%s\n", subject.ID, describeTerms(subject.GetSummary()))
	fmt.Fprintf(table, "coverage\t%s, %s to %s\n", escapeText(subject.Coverage.Type), subject.Coverage.EffectiveFrom, subject.Coverage.EffectiveTo)
	fmt.Fprintf(table, "limit\t%s, deductible %s\n", formatDollars(subject.Coverage.LimitCents), formatDollars(subject.Coverage.DeductibleCents))
	if subject.DeclaredFacts != "" {
		fmt.Fprintf(table, "facts\t%s\n", escapeProse(string(subject.DeclaredFacts)))
	}
	if subject.IsAmendment() {
		fmt.Fprintf(table, "amends\t%s\n", describeTerms(blind.History.Previous))
	}
	label := "narrative"
	for line := range strings.Lines(subject.Narrative) {
		fmt.Fprintf(table, "%s\t%s\n", label, escapeProse(strings.TrimRight(line, "\r\n")))
		label = ""
	}
	return table.Flush()
}

// escapeProse is escapeText, except that it leaves quotation marks and empty text as they are.
func escapeProse(text string) string {
	if text == "" {
		return ""
	}
	return strings.ReplaceAll(escapeText(text), `\"`, `"`)
}
