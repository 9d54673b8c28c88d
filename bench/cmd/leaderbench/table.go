package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/lorvane/quorate/internal/bench"
)

var columns = []string{
	"scenario", "rate", "system", "decided/s", "p50 ms", "p99 ms", "overhead p99 ms", "pause ms", "semantic %",
	"overloaded", "CPU ms/claim", "consensus KB/claim", "leader timeouts", "violations",
}

func writeHeader(output io.Writer) {
	fmt.Fprintf(output, "|%s|\n|%s\n", strings.Join(columns, "|"), strings.Repeat("---|", len(columns)))
}

func writeRow(output io.Writer, systemName string, report *bench.Report) {
	fmt.Fprintf(output, "|%s|%g|%s|%.0f|%.0f|%.0f|%.0f|%.0f|%.1f|%d|%s|%s|%s|%d|\n",
		report.Scenario, report.Rate, systemName, report.DecidedPerSecond, report.Latency.P50, report.Latency.P99, report.Overhead.P99,
		report.MaxDecisionPause, 100*report.ComputeShare(report.SemanticCommits), report.Refused["overloaded"],
		formatFigure("%.1f", report.CPUPerClaim, 1), formatFigure("%.0f", report.ConsensusBytesPerClaim, 1000),
		formatFigure("%.0f", report.LeaderTimeouts, 1), len(report.Violations))
}

func formatFigure(format string, value *float64, divisor float64) string {
	if value == nil {
		return "-"
	}
	return fmt.Sprintf(format, *value/divisor)
}
