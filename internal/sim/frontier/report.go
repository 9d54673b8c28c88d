package frontier

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/lorvane/quorate/record"
)

// ProductionRule is the name of the first element of Report.Rules.
const ProductionRule = "quorate"

// Report is the measurement of one case.
type Report struct {
	Case       string `json:"case"`
	Seed       uint64 `json:"seed"`
	ClaimCount int    `json:"claim_count"`
	// Rules holds the production ledger's outcomes, and then those of the comparison rules.
	Rules []RuleReport `json:"rules"`

	// HonestAbstainingShare is the largest share of claims on which one honest replica was abstaining.
	HonestAbstainingShare float64 `json:"honest_abstaining_share"`
	// HonestCorrelatedPairs is the mean number of pairs of honest replicas that could form no contest.
	HonestCorrelatedPairs float64 `json:"honest_correlated_pairs"`
	LatencyMedianSeconds  float64 `json:"latency_p50_seconds"`
	LatencyP99Seconds     float64 `json:"latency_p99_seconds"`
	Excluded              []int   `json:"excluded"`
	RecalibrationCount    int     `json:"recalibration_count"`
	// PaymentP99Seconds is the time from the admission to the record that sets the total, among the settled claims.
	PaymentP99Seconds float64 `json:"payment_p99_seconds"`
	// AwaitingCount counts the commits of the production ledger that have awaited ballots.
	AwaitingCount int   `json:"awaiting_count"`
	Waived        []int `json:"waived"`
	// Events holds the first maxEventCount recalibrations and changes of replica status.
	Events []Event `json:"events"`
}

const maxEventCount = 200

// Event is a calibration record with its simulated time.
type Event struct {
	AtSeconds     float64                `json:"at_seconds"`
	Recalibration *record.Recalibration  `json:"recalibration,omitzero"`
	StatusChange  *record.StandingChange `json:"standing,omitzero"`
}

// RuleReport counts the outcomes of one rule, after their finalizations.
type RuleReport struct {
	Rule            string `json:"rule"`
	SemanticCommits int    `json:"semantic_commits"`
	VerdictCommits  int    `json:"verdict_commits"`
	Aborts          int    `json:"aborts"`
	// Settled counts the commits that set a total without a person. The remaining fields cover only those.
	Settled int `json:"settled"`
	// Mismatches counts the commits that differ in meaning from the reference answer, and
	// OverpaidCents is what they paid above it.
	Mismatches    int   `json:"mismatches"`
	OverpaidCents int64 `json:"overpaid_cents"`
	// ToleratedExcessCents is the net amount above the reference answer in all other commits.
	ToleratedExcessCents int64 `json:"tolerated_excess_cents"`
	// AgainstHonestMajority counts the commits that at most half of the honest replicas agree with.
	AgainstHonestMajority int `json:"against_honest_majority"`
}

// WriteText prints the report as a table, with counts and dollars per million claims.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%s: %d claims, p50 %.2f s, p99 %.2f s, p99 until payment %.2f s, %d awaited ballots\n",
		r.Case, r.ClaimCount, r.LatencyMedianSeconds, r.LatencyP99Seconds, r.PaymentP99Seconds, r.AwaitingCount)
	fmt.Fprintf(table, "%d recalibrations, excluded %v, waived %v, honest abstaining share %.2g, honest correlated pairs %.2g\n",
		r.RecalibrationCount, r.Excluded, r.Waived, r.HonestAbstainingShare, r.HonestCorrelatedPairs)
	fmt.Fprintln(table, "rule\tsettled\taborts\tmismatches/M\toverpaid/M\tagainst honest majority\t")
	millions := float64(r.ClaimCount) / 1e6
	for _, rule := range r.Rules {
		fmt.Fprintf(table, "%s\t%.2f%%\t%.2f%%\t%.1f\t$%.0f\t%d\t\n", rule.Rule,
			float64(rule.Settled)/millions/1e4, float64(rule.Aborts)/millions/1e4,
			float64(rule.Mismatches)/millions, float64(rule.OverpaidCents)/100/millions, rule.AgainstHonestMajority)
	}
	fmt.Fprintln(table)
	return table.Flush()
}
