package batch

import (
	"cmp"
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
)

// NewJSONWriter returns a function that writes each result, with its
// certificate, as one line of JSON. It writes nothing for a failed row.
func NewJSONWriter(output io.Writer) func(Outcome) error {
	return func(outcome Outcome) error {
		if outcome.Result == nil {
			return nil
		}
		line, err := json.Marshal(outcome.Result)
		if err != nil {
			return err
		}
		_, err = output.Write(append(line, '\n'))
		return err
	}
}

var csvHeadings = []string{
	"source", "claim_id", "error", "attempt", "outcome", "verdict", "payout_cents", "reason_codes", "abort_reason", "superseded_by", "simulated",
	"hold", "held_payout_cents", "late_dissent", "resolution", "resolution_payout_cents",
}

// NewCSVWriter returns a function that writes a header and then one record for
// each outcome, including failed rows.
func NewCSVWriter(output io.Writer) func(Outcome) error {
	writer, records := csv.NewWriter(output), [][]string{csvHeadings}
	return func(outcome Outcome) error {
		cells := formatCells(outcome)
		for index, cell := range cells {
			cells[index] = escapeFormula(cell)
		}
		err := writer.WriteAll(append(records, cells))
		records = nil
		return err
	}
}

func formatCells(outcome Outcome) []string {
	if outcome.Result == nil {
		cells := make([]string, len(csvHeadings))
		copy(cells, []string{outcome.Location, outcome.ClaimID, outcome.Err.Error()})
		return cells
	}
	var payoutCents, heldCents, resolvedAs, resolvedCents string
	decision := outcome.Result.GetEffectiveDecision()
	if decision.PayoutCents != nil {
		payoutCents = strconv.FormatInt(*decision.PayoutCents, 10)
	}
	// A program that knows only the first columns must not pay a held decision.
	if decision.Hold != "" {
		payoutCents, heldCents = "", payoutCents
	}
	if event := outcome.Result.Resolution; event != nil {
		resolution := event.Record.Resolution
		resolvedAs, resolvedCents = cmp.Or(string(resolution.Action), resolution.Verdict.String()), strconv.FormatInt(resolution.PayoutCents, 10)
	}
	return []string{
		outcome.Location, decision.ClaimID, "", strconv.Itoa(decision.Attempt), string(decision.Outcome), decision.Verdict.String(), payoutCents,
		strings.Join(decision.ReasonCodes, " "), string(decision.AbortReason), outcome.Result.SupersededBy, strconv.FormatBool(decision.Simulated),
		string(decision.Hold), heldCents, strconv.FormatBool(outcome.Result.LateDissent != nil || decision.Hold == claim.LateDissent), resolvedAs, resolvedCents,
	}
}

// delimiterReplacer removes the characters at which a spreadsheet in another
// locale would split a cell, and so could find a formula at the start of the next.
var delimiterReplacer = strings.NewReplacer(";", ",", "\t", " ", "\r", " ", "\n", " ")

// escapeFormula prefixes an apostrophe unless cell starts with a letter or a
// digit, so that a spreadsheet reads it as text.
func escapeFormula(cell string) string {
	cell = delimiterReplacer.Replace(cell)
	if strings.IndexFunc(cell, func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }) == 0 {
		return "'" + cell
	}
	return cell
}
