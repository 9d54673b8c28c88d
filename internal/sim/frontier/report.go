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
	SecondBallotCount     int     `json:"second_ballot_count"`
	// LateDissentCount counts the commits of the production ledger that late ballots have put in the queue.
	LateDissentCount int `json:"late_dissent_count"`
	// RevoteMismatchCount counts the wrong commits of the production ledger that followed a revote.
	RevoteMismatchCount int `json:"revote_mismatch_count"`
	// Events holds the first maxEventCount recalibrations and changes of standing.
	Events []Event `json:"events"`
}

const maxEventCount = 200

// Event is a calibration record with its simulated time.
type Event struct {
	AtSeconds     float64                `json:"at_seconds"`
	Recalibration *record.Recalibration  `json:"recalibration,omitzero"`
	Standing      *record.StandingChange `json:"standing,omitzero"`
}

// RuleReport counts the outcomes of one rule.
type RuleReport struct {
	Rule            string `json:"rule"`
	SemanticCommits int    `json:"semantic_commits"`
	VerdictCommits  int    `json:"verdict_commits"`
	Aborts          int    `json:"aborts"`
	// Mismatches counts the commits that differ in meaning from the reference answer, and
	// OverpaidCents is what they paid above it.
	Mismatches    int   `json:"mismatches"`
	OverpaidCents int64 `json:"overpaid_cents"`
	// ToleratedExcessCents is the net amount above the reference answer in all other commits.
	ToleratedExcessCents int64 `json:"tolerated_excess_cents"`
	// AgainstHonestMajority counts the commits that at most half of the honest replicas agree with,
	// in their first ballot or in a second one that the decision counted.
	AgainstHonestMajority int `json:"against_honest_majority"`
}

// WriteText prints the report as a table, with counts and dollars per million claims.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%s: %d claims, p50 %.2f s, p99 %.2f s, %d with late dissent, %d recalibrations, excluded %v, honest abstaining share %.2g, honest correlated pairs %.2g\n",
		r.Case, r.ClaimCount, r.LatencyMedianSeconds, r.LatencyP99Seconds, r.LateDissentCount, r.RecalibrationCount, r.Excluded, r.HonestAbstainingShare, r.HonestCorrelatedPairs)
	fmt.Fprintln(table, "rule\tsemantic\taborts\tmismatches/M\toverpaid/M\tagainst honest majority\t")
	millions := float64(r.ClaimCount) / 1e6
	for _, rule := range r.Rules {
		fmt.Fprintf(table, "%s\t%.2f%%\t%.2f%%\t%.1f\t$%.0f\t%d\t\n", rule.Rule,
			float64(rule.SemanticCommits)/millions/1e4, float64(rule.Aborts)/millions/1e4,
			float64(rule.Mismatches)/millions, float64(rule.OverpaidCents)/100/millions, rule.AgainstHonestMajority)
	}
	fmt.Fprintln(table)
	return table.Flush()
}
