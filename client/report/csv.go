package report

import (
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/currency"
)

// The words before a number that make it a date or an amount in some language that has Latin letters.
const (
	monthWords = `jan|feb|mar|apr|may|jun|jul|aug|sep|sept|oct|nov|dec|january|february|march|april|june|july|august|september|october|november|december|` +
		`janv|fev|fevr|mars|avr|mai|juin|juil|aout|mrz|okt|dez|ene|abr|ago|dic|gen|mag|giu|lug|set|ott|out|mrt|mei|maj|des|` +
		`sty|lut|kwi|cze|lip|sie|wrz|paz|lis|gru|[ivx]{1,4}`
	currencySymbols = `kr|ft|fr|sfr|rs|rp|rm|zl|kc|kn|lei|tl|bs|gs|ksh`
)

var (
	// wordTextPattern matches text that starts with a word of two letters, and has no operator or separator of cells. It captures the word.
	wordTextPattern = regexp.MustCompile(`^([A-Za-z]{2,})[\w.~@ -]*$`)
	// The next two match what follows the word in a date, and in an amount.
	dateSuffixPattern   = regexp.MustCompile(`^(?:[-. ]*[0-9]{1,4}){1,2}\.?$`)
	amountSuffixPattern = regexp.MustCompile(`^[-. ]*[0-9][0-9. ]*(?:[eE]-?[0-9]+)?-?$`)
	monthPattern        = regexp.MustCompile(`^(?i:` + monthWords + `)$`)
	symbolPattern       = regexp.MustCompile(`^(?i:` + currencySymbols + `)$`)
	booleanPattern      = regexp.MustCompile(`^(?i:true|false|wahr|falsch|vrai|faux|vero|falso|verdadero|verdadeiro|waar|onwaar|sand|sann|sant|falsk|falskt|usann|tosi|prawda|pravda|nepravda|igaz|hamis) *$`)
	// cellStartPattern matches where a spreadsheet that splits at semicolons or tabs, and ignores the quotes, starts another cell.
	cellStartPattern = regexp.MustCompile(`[;\t\r\n]`)
)

// isInertText reports whether a spreadsheet keeps text as it is. Only wordTextPattern guards against formulas.
func isInertText(text string) bool {
	groups := wordTextPattern.FindStringSubmatch(text)
	if groups == nil {
		return text == ""
	}
	word, suffix := groups[1], text[len(groups[1]):]
	_, currencyErr := currency.ParseISO(word)
	isAmount := (currencyErr == nil || symbolPattern.MatchString(word)) && amountSuffixPattern.MatchString(suffix)
	isDate := dateSuffixPattern.MatchString(suffix) && monthPattern.MatchString(word)
	return !isAmount && !isDate && !booleanPattern.MatchString(text)
}

// escapeCell returns text so that a spreadsheet neither evaluates nor converts it. Unless text is
// inert, it gets an apostrophe at its start, and after each character at which a cell could start.
func escapeCell(text string) string {
	if isInertText(text) {
		return text
	}
	return "'" + cellStartPattern.ReplaceAllString(text, "$0'")
}

// column is one column of a table whose rows have the type Row.
type column[Row any] struct {
	name   string
	format func(*Row) string
}

// CSVWriter writes a table in RFC 4180 form, part by part. Amounts are in dollars.
type CSVWriter[Row any] struct {
	output     io.Writer
	columns    []column[Row]
	hasHeading bool
}

// WriteRows writes the next rows. The first call also writes the heading, after a byte-order mark by which Excel recognizes UTF-8.
func (w *CSVWriter[Row]) WriteRows(rows []Row) error {
	table, cells := csv.NewWriter(w.output), make([]string, len(w.columns))
	table.UseCRLF = true
	if !w.hasHeading {
		for index, current := range w.columns {
			cells[index] = current.name
		}
		cells[0], w.hasHeading = "\uFEFF"+cells[0], true
		_ = table.Write(cells) // Error returns the first failure.
	}
	for rowIndex := range rows {
		for index, current := range w.columns {
			cells[index] = current.format(&rows[rowIndex])
		}
		_ = table.Write(cells)
	}
	table.Flush()
	return table.Error()
}

func formatInteger[Integer ~int | ~int64 | ~uint64](value Integer) string { return fmt.Sprint(value) }

func formatDollars(cents int64) string {
	if cents < 0 {
		return "-" + formatDollars(-cents)
	}
	return fmt.Sprintf("%d.%02d", cents/100, cents%100)
}

func formatTime(instant time.Time, location *time.Location) string {
	if instant.IsZero() {
		return ""
	}
	return instant.In(location).Format("2006-01-02T15:04:05.000Z07:00")
}

// formatOptional returns an empty cell for nil.
func formatOptional[Value any](value *Value, format func(Value) string) string {
	if value == nil {
		return ""
	}
	return format(*value)
}

func newSimulatedColumn[Row any](isSimulated bool) column[Row] {
	return column[Row]{"simulated", func(*Row) string { return strconv.FormatBool(isSimulated) }}
}

// NewClaimCSVWriter returns a writer of the pages of a list. Its times are in location.
func NewClaimCSVWriter(output io.Writer, isSimulated bool, location *time.Location) *CSVWriter[Claim] {
	return &CSVWriter[Claim]{output: output, columns: []column[Claim]{
		{"time", func(c *Claim) string { return formatTime(c.Time, location) }},
		{"claim_id", func(c *Claim) string { return escapeCell(c.ClaimID) }},
		{"attempt", func(c *Claim) string { return strings.TrimPrefix(formatInteger(c.Attempt), "0") }},
		{"outcome", func(c *Claim) string { return c.Outcome }},
		{"abort_reason", func(c *Claim) string { return string(c.AbortReason) }},
		{"verdict", func(c *Claim) string { return c.Verdict.String() }},
		{"hold", func(c *Claim) string { return string(c.Hold) }},
		{"payout_dollars", func(c *Claim) string { return formatOptional(c.PayoutCents, formatDollars) }},
		{"claimed_dollars", func(c *Claim) string { return formatDollars(c.ClaimedCents) }},
		{"coverage_type", func(c *Claim) string { return escapeCell(c.CoverageType) }},
		{"effect_time", func(c *Claim) string { return formatTime(c.EffectTime, location) }},
		{"followed_by", func(c *Claim) string { return c.FollowedBy }},
		// A spreadsheet would read a bare list such as "3 10" as a date or a number.
		{"missing_replicas", func(c *Claim) string { return strings.TrimSuffix(fmt.Sprint(c.MissingReplicas), "[]") }},
		{"token_name", func(c *Claim) string { return escapeCell(c.TokenName) }},
		{"review", func(c *Claim) string { return c.Review }},
		{"committee", func(c *Claim) string { return formatInteger(c.Committee) }},
		{"log_index", func(c *Claim) string { return formatInteger(c.LogIndex) }},
		newSimulatedColumn[Claim](isSimulated),
		{"action", func(c *Claim) string { return string(c.Action) }},
		{"payment_dollars", func(c *Claim) string { return formatOptional(c.PaymentCents, formatDollars) }},
	}}
}

// WriteCSV writes the report as a CSVWriter does.
func (r PaymentReport) WriteCSV(output io.Writer) error {
	return (&CSVWriter[PaymentSum]{output: output, columns: []column[PaymentSum]{
		{"period", func(s *PaymentSum) string { return s.Period }},
		{"decisions", func(s *PaymentSum) string { return formatInteger(s.DecisionCount) }},
		{"increases", func(s *PaymentSum) string { return formatInteger(s.IncreaseCount) }},
		{"increase_dollars", func(s *PaymentSum) string { return formatDollars(s.IncreaseCents) }},
		{"decreases", func(s *PaymentSum) string { return formatInteger(s.DecreaseCount) }},
		{"decrease_dollars", func(s *PaymentSum) string { return formatDollars(s.DecreaseCents) }},
		{"net_dollars", func(s *PaymentSum) string { return formatDollars(s.NetCents) }},
		newSimulatedColumn[PaymentSum](r.Simulated),
	}}).WriteRows(r.Periods)
}

// WriteCSV writes the report as a CSVWriter does.
func (r TokenReport) WriteCSV(output io.Writer) error {
	return (&CSVWriter[TokenSum]{output: output, columns: []column[TokenSum]{
		{"period", func(s *TokenSum) string { return s.Period }},
		{"family", func(s *TokenSum) string { return escapeCell(s.Family) }},
		{"ballots", func(s *TokenSum) string { return formatInteger(s.BallotCount) }},
		{"prompt_tokens", func(s *TokenSum) string { return formatInteger(s.PromptTokens) }},
		{"completion_tokens", func(s *TokenSum) string { return formatInteger(s.CompletionTokens) }},
	}}).WriteRows(r.Periods)
}

// WriteCSV writes the report as a CSVWriter does.
func (r ErrorReport) WriteCSV(output io.Writer) error {
	columns := []column[ErrorEstimate]{
		{"period", func(e *ErrorEstimate) string { return e.Period }},
		{"family", func(e *ErrorEstimate) string { return escapeCell(e.Family) }},
		{"commits", func(e *ErrorEstimate) string { return formatInteger(e.CommitCount) }},
		{"reviewed", func(e *ErrorEstimate) string { return formatInteger(e.ReviewedCount) }},
		{"wrong", func(e *ErrorEstimate) string { return formatInteger(e.WrongCount) }},
		{"skipped", func(e *ErrorEstimate) string { return formatInteger(e.SkippedCount) }},
		{"unused", func(e *ErrorEstimate) string { return formatInteger(e.UnusedCount) }},
	}
	addInterval := func(name string, getInterval func(*ErrorEstimate) Interval, format func(float64) string) {
		columns = append(columns,
			column[ErrorEstimate]{name, func(e *ErrorEstimate) string { return formatOptional(getInterval(e).Estimate, format) }},
			column[ErrorEstimate]{name + "_low", func(e *ErrorEstimate) string { return formatOptional(getInterval(e).Low, format) }},
			column[ErrorEstimate]{name + "_high", func(e *ErrorEstimate) string { return formatOptional(getInterval(e).High, format) }})
	}
	formatCents := func(cents float64) string { return fmt.Sprintf("%.2f", cents/100) }
	addInterval("rate", func(e *ErrorEstimate) Interval { return e.Rate }, func(rate float64) string { return fmt.Sprintf("%.6f", rate) })
	addInterval("overpaid_dollars", func(e *ErrorEstimate) Interval { return e.OverpaidCents }, formatCents)
	addInterval("underpaid_dollars", func(e *ErrorEstimate) Interval { return e.UnderpaidCents }, formatCents)
	return (&CSVWriter[ErrorEstimate]{output: output, columns: append(columns, newSimulatedColumn[ErrorEstimate](r.Simulated))}).WriteRows(r.Estimates)
}
