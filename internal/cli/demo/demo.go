// Package demo narrates a short benchmark for a first-time user.
package demo

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/bench"
	"github.com/lorvane/quorate/internal/bench/history"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/record"
)

//go:embed demo.yaml
var scenarioFile []byte

const introduction = `Starting 13 nodes and a gateway on this machine. The models are simulated: 4 families, 0.5 to 8 s
for an answer, 20 KB rationales. Claims arrive at 40,000 an hour for 20 s. Replica 3 signs the
opposite verdict on every claim, and replica 8 is down for 8 s. The two together could dispute a
claim, so payments wait until replica 8 has voted. A sample of the decisions follows.

`

const (
	rowFormat = "%6s  %-14s  %-15s  %-7s  %12s  %10s  %7s  %s\n"
	// sampleInterval limits the printed semantic commits. Other outcomes are always printed.
	sampleInterval      = 1500 * time.Millisecond
	maxFinalizationRows = 3
)

// Run runs the demonstration with the quorate binary at executable. It returns an error if a
// promise was broken or a claim got no decision.
func Run(ctx context.Context, executable string, output io.Writer) error {
	s, err := scenario.Parse(scenarioFile)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "quorate-demo-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	scenarioPath := filepath.Join(directory, "demo.yaml")
	if err := os.WriteFile(scenarioPath, scenarioFile, 0o600); err != nil {
		return err
	}

	fmt.Fprint(output, introduction)
	fmt.Fprintf(output, rowFormat, "TIME", "CLAIM", "OUTCOME", "VERDICT", "PAYOUT", "SUPPORTERS", "LATENCY", "REASON")
	table := newDecisionTable(output)
	report, err := bench.Run(ctx, bench.Options{
		Scenario: s, ScenarioPath: scenarioPath, Executable: executable, Via: bench.ViaHTTP, DataDirectory: directory,
		Logger: slog.New(slog.DiscardHandler), ObserveDecision: table.writeDecision, ObserveFinalization: table.writeFinalization,
		ObserveFault: table.writeFault,
	})
	if err != nil {
		return err
	}
	writeSummary(output, report)
	if report.Undecided > 0 {
		return fmt.Errorf("%d claims got no decision", report.Undecided)
	}
	return report.GetError()
}

type decisionTable struct {
	mutex        sync.Mutex
	output       io.Writer
	nextSampleAt time.Duration
	// waitingArrivals holds the arrival of the first printed approvals that await ballots, by claim ID.
	waitingArrivals map[string]time.Duration
	// decidedAttempts holds the newest decided attempt of each claim ID. A duplicate submission returns that decision again.
	decidedAttempts map[string]int
}

func newDecisionTable(output io.Writer) *decisionTable {
	return &decisionTable{output: output, waitingArrivals: map[string]time.Duration{}, decidedAttempts: map[string]int{}}
}

func (t *decisionTable) writeDecision(submission *history.Submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	decision := submission.Decision
	if decision.Attempt <= t.decidedAttempts[decision.ClaimID] {
		return
	}
	t.decidedAttempts[decision.ClaimID] = decision.Attempt
	if decision.Outcome == claim.SemanticCommit && submission.EndedAt < t.nextSampleAt {
		return
	}
	t.nextSampleAt = submission.EndedAt + sampleInterval
	payout, supporters := formatPayout(decision.PayoutCents), "-"
	if decision.IsCommit() {
		supporters = fmt.Sprintf("%d of 13", len(decision.Supporters))
	}
	reason := cmp.Or(string(decision.Hold), string(decision.AbortReason), strings.Join(decision.ReasonCodes, " "), "-")
	if decision.Hold == claim.AwaitingBallots && decision.Ballots.Missing != nil {
		reason = fmt.Sprint("not paid yet: waits for replicas ", decision.Ballots.Missing)
		if decision.Verdict == claim.Approve && len(t.waitingArrivals) < maxFinalizationRows {
			t.waitingArrivals[decision.ClaimID] = submission.ScheduledAt
		}
	}
	fmt.Fprintf(t.output, rowFormat, formatSeconds(submission.EndedAt), decision.ClaimID, decision.Outcome, cmp.Or(decision.Verdict.String(), "-"), payout, supporters,
		formatSeconds(submission.EndedAt-submission.ScheduledAt), reason)
}

func (t *decisionTable) writeFinalization(finalized *record.Finalization, offset time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if arrival, isPrinted := t.waitingArrivals[finalized.ClaimID]; isPrinted {
		fmt.Fprintf(t.output, rowFormat, formatSeconds(offset), finalized.ClaimID, record.KindFinalization, finalized.Verdict, formatPayout(finalized.PayoutCents), "-",
			formatSeconds(offset-arrival), fmt.Sprintf("%s after the late ballots of replicas %v", cmp.Or(finalized.GetOwnQueueCause(), "paid"), finalized.LateVoters))
	}
}

func formatPayout(cents *int64) string {
	if cents == nil {
		return "-"
	}
	return fmt.Sprintf("$%d.%02d", *cents/100, *cents%100)
}

func (t *decisionTable) writeFault(description string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	fmt.Fprintf(t.output, "        --- %s ---\n", description)
}

func formatSeconds(duration time.Duration) string { return fmt.Sprintf("%.1f s", duration.Seconds()) }

func writeSummary(output io.Writer, report *bench.Report) {
	writeRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(output, "  %-18s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	decidedCount := report.Submitted - report.Undecided
	fmt.Fprintf(output, "\n%d of %d claims were decided, each with a quorum-signed certificate that was verified.\n\n", decidedCount, report.Submitted)
	writeRow("semantic commits", "%s: a verdict, a payout and reasons", report.FormatShare(report.SemanticCommits))
	writeRow("verdict commits", "%s: an adjuster sets the amount", report.FormatShare(report.VerdictCommits))
	writeRow("aborts", "%s: an adjuster decides", report.FormatShare(report.Aborts))
	writeRow("awaited ballots", "%s, of which %d still wait", report.FormatShare(report.AwaitedBallots), report.WaitingClaims)
	writeRow("wrong commits", "%d, judged by the simulator's reference answers", report.ReferenceMismatches)
	writeRow("latency", "median %.1f s and p99 %.1f s; the median overhead beyond the models is %.0f ms",
		report.Latency.P50/1000, report.Latency.P99/1000, report.Overhead.P50)
	for _, change := range report.StatusChanges {
		writeRow(fmt.Sprint("replica ", change.Replica), "%s from %.0f s (%s)", change.Status, change.AtSeconds, change.Reason)
	}
	writeRow("audit bundles", "%d checked offline", report.Checked.AuditBundles)
	writeRow("broken promises", "%d", len(report.Violations))
	for _, violation := range report.Violations {
		writeRow(fmt.Sprint("promise ", violation.Promise), "%s: %s", violation.Kind, violation.Detail)
	}
	fmt.Fprint(output, "\nThe cluster has been removed. To run one of your own: quorate up DIR\n")
}
