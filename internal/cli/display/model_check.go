package display

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/internal/cli/modelcheck"
)

// WriteModelCheck writes the result of `quorate model check` as text.
func WriteModelCheck(output io.Writer, report *modelcheck.Report) error {
	table, quota := newTable(output), report.RequiredQuota
	fmt.Fprintf(table, "model\t%s\n", joinText(report.Models))
	if report.ServerTruncates {
		fmt.Fprintf(table, "context\t%d tokens; the server truncates a longer prompt without an error\n", report.ContextTokens)
	} else {
		fmt.Fprintf(table, "context\tat least %d tokens\n", report.ContextTokens)
	}
	fmt.Fprintf(table, "response format\t%s\n", report.ResponseFormat)
	fmt.Fprintf(table, "latency\tp50 %d ms, maximum %d ms, in %d calls\n", report.MedianLatencyMs, report.MaxLatencyMs, report.CallCount)
	fmt.Fprintf(table, "tokens of a call\t%d prompt and %d completion\n", report.MeanPromptTokens, report.MeanCompletionTokens)
	fmt.Fprintf(table, "quota of each node\t%d requests and %d tokens a minute, and %d calls in flight, for %v claims a second\n",
		quota.RequestsPerMinute, quota.TokensPerMinute, quota.MaxConcurrency, quota.ClaimsPerSecond)
	for _, warning := range report.Warnings {
		fmt.Fprintf(table, "warning\t%s\n", escapeText(warning))
	}
	for _, problem := range report.Problems {
		fmt.Fprintf(table, "problem\t%s\n", escapeText(problem))
	}
	writeCounts(table, "ABSTENTION REASON", report.Abstentions)
	if len(report.Changes) > 0 || report.AnswerWindowMs > 0 || report.Expiry != "" {
		fmt.Fprintln(table, "\nFILE\tSETTING TO USE")
	}
	for _, key := range slices.Sorted(maps.Keys(report.Changes)) {
		switch value, err := json.Marshal(report.Changes[key], json.Deterministic(true)); {
		case err != nil:
			return err
		case report.Changes[key] == nil:
			fmt.Fprintf(table, "model.json\tremove %q\n", key)
		default:
			fmt.Fprintf(table, "model.json\t%q: %s\n", key, escapeText(string(value)))
		}
	}
	if report.AnswerWindowMs > 0 {
		fmt.Fprintf(table, "policy\t\"answer_window_ms\": %d\n", report.AnswerWindowMs)
	}
	if report.Expiry != "" {
		fmt.Fprintf(table, "node.json\t\"expiry\": %q\n", report.Expiry)
	}
	return table.Flush()
}
