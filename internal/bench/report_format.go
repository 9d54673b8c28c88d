package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// GetError returns an error if the run broke a promise.
func (report *Report) GetError() error {
	if len(report.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("the report lists %d violations", len(report.Violations))
}

// WriteJSON writes the report as one JSON object.
func (report *Report) WriteJSON(output io.Writer) error {
	encoded, err := json.Marshal(report, json.Deterministic(true), jsontext.WithIndent("  "), jsontext.AllowInvalidUTF8(true))
	if err != nil {
		return err
	}
	_, err = output.Write(append(encoded, '\n'))
	return err
}

// WriteText writes the report as a table.
func (report *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(table, "%s\t%s\n", label, fmt.Sprintf(format, arguments...))
	}
	writeRow("scenario", "%s, seed %d, %g/s for %g s via %s", report.Scenario, report.Seed, report.Rate, report.DurationSeconds, report.Via)
	writeRow("submitted", "%d", report.Submitted)
	writeRow("semantic commits", "%s", report.FormatShare(report.SemanticCommits))
	writeRow("verdict commits", "%s", report.FormatShare(report.VerdictCommits))
	writeRow("aborts", "%s %s", report.FormatShare(report.Aborts), formatCounts(report.AbortReasons))
	writeRow("undecided", "%d", report.Undecided)
	writeRow("refused", "%d of %d claims (%.2f%%); submissions: %s", report.RefusedClaims, report.Claims, 100*report.RefusedFraction, cmp.Or(formatCounts(report.Refused), "none"))
	writeRow("payable", "%.2f%% of the claims", 100*report.PayableFraction)
	writeRow("awaited ballots", "%s, of which %d still wait", report.FormatShare(report.AwaitedBallots), report.WaitingClaims)
	writeRow("held commits", "%s %s", report.FormatShare(report.HeldCommits), formatCounts(report.Holds))
	if report.LateDissents > 0 {
		writeRow("late dissent", "%s", report.FormatShare(report.LateDissents))
	}
	if len(report.Retries) > 0 {
		writeRow("retry", "%s", formatCounts(report.Retries))
	}
	writeRow("reference mismatches", "%d, overpaying %d cents", report.ReferenceMismatches, report.OverpaidCents)
	if report.ContestedClaims > 0 {
		writeRow("contested", "%d claims, of which %d are owed", report.ContestedClaims, report.ContestedCommits)
	}
	writeRow("throughput", "%.1f decisions/s; longest pause %.0f ms", report.DecidedPerSecond, report.MaxDecisionPause)
	if report.BulkDecidedPerSecond > 0 {
		writeRow("bulk", "%.1f further decisions/s", report.BulkDecidedPerSecond)
	}
	writeRow("latency", "%s; %.2f%% within 30 s", report.Latency, 100*report.Within30SecondsFraction)
	if report.FaultLatency != nil {
		writeRow("from the first fault", "%s", report.FaultLatency)
	}
	writeRow("time until payment", "%s", report.PaymentLatency)
	writeRow("overhead", "%s", report.Overhead)
	writeRow("admission", "%s", report.AdmissionLatency)
	reads := report.Reads
	writeRow("reads", "%.1f/s: %d found, %d pending, %d not found, %d refused", reads.PerSecond, reads.Found, reads.Pending, reads.NotFound, reads.Refused)
	writeRow("read latency", "%s", reads.Latency)
	for _, event := range report.Recoveries {
		readiness := ""
		if event.ReadyTime != nil {
			readiness = fmt.Sprintf(", ready after %.0f ms", *event.ReadyTime)
		}
		writeRow("recovery", "%s at %.0f s: next decision after %s%s", event.Event, event.AtSeconds, formatFigure("%.0f ms", event.ResumeTime, 1), readiness)
	}
	writeRow("excluded", "%v", report.Excluded)
	writeRow("ever abstaining", "%v", report.EverAbstaining)
	for _, change := range report.Recalibrations {
		writeRow("recalibration", "family %s at %.0f s: %.1f%% (%s)", change.Family, change.AtSeconds, 100*change.Baseline, change.Cause)
	}
	writeRow("leader timeouts", "%s", formatFigure("%.0f", report.LeaderTimeouts, 1))
	writeRow("CPU per claim", "nodes %s (%s), load generator %s",
		formatFigure("%.2f ms", report.CPUPerClaim, 1), formatFigure("%.2f cores", report.NodeCores, 1), formatFigure("%.2f ms", report.ClientCPUPerClaim, 1))
	writeRow("model use", "%s and %s per claim",
		formatFigure("%.1f calls", report.ModelCallsPerClaim, 1), formatFigure("%.1f s", report.ModelSecondsPerClaim, 1))
	writeRow("bytes per claim", "disk %s (%s written), consensus %s, rationale %s",
		formatFigure("%.1f KB", report.DiskBytesPerClaim, 1e3), formatFigure("%.1f KB", report.DiskWrittenBytesPerClaim, 1e3),
		formatFigure("%.1f KB", report.ConsensusBytesPerClaim, 1e3), formatFigure("%.1f KB", report.RationaleBytesPerClaim, 1e3))
	if resources := report.Resources; resources != nil {
		first, peak, last := resources.First, resources.Max, resources.Last
		writeRow("first/max/last", "%d/%d/%d MiB, %d/%d/%d goroutines, %d/%d/%d file descriptors", first.RSSBytes>>20, peak.RSSBytes>>20, last.RSSBytes>>20,
			first.Goroutines, peak.Goroutines, last.Goroutines, first.FileDescriptors, peak.FileDescriptors, last.FileDescriptors)
	}
	if archived := report.Archive; archived != nil {
		writeRow("archive", "%d claims verified, %d rationales missing; %s and %s of the archiver per claim; %s",
			archived.VerifiedClaims, archived.MissingRationales, formatFigure("%.1f KB", archived.BytesPerClaim, 1e3),
			formatFigure("%.2f ms", archived.CPUPerClaim, 1), formatFigure("%.0f MiB", archived.MaxRSSBytes, 1<<20))
		writeRow("archive lag of records", "%s", archived.RecordLag)
		writeRow("archive lag of claims", "%s", archived.RationaleLag)
	}
	checked := report.Checked
	writeRow("read back", "%d from the feed, %d by quorum read, %d tallies, %d audit bundles, %d pieces of evidence",
		checked.FeedDecisions, checked.FinalReads, checked.Tallies, checked.AuditBundles, checked.Evidence)
	writeRow("violations", "%d", len(report.Violations))
	for _, violation := range report.Violations {
		writeRow(fmt.Sprint("  promise ", violation.Promise), "%s: %s", violation.Kind, violation.Detail)
	}
	return table.Flush()
}

// FormatShare returns count with its ComputeShare as a percentage.
func (report *Report) FormatShare(count int) string {
	return fmt.Sprintf("%d (%.2f%%)", count, 100*report.ComputeShare(count))
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", p.P50, p.P99, p.P999, p.Max)
}

func formatFigure(format string, value *float64, divisor float64) string {
	if value == nil {
		return "n/a"
	}
	return fmt.Sprintf(format, *value/divisor)
}

func formatCounts[Key ~string](counts map[Key]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", key, counts[key]))
	}
	return strings.Join(parts, ", ")
}
