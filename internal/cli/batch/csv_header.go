package batch

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/lorvane/quorate/claim"
)

const (
	maxTitleLines = 100
	// minHeaderFields distinguishes a header from a title that mentions a field.
	minHeaderFields    = 3
	requiredFieldCount = 9
	delimiters         = ",;\t|"
)

// cellKind is zero for the ID, the attempt and each fact that is no text.
type cellKind int

const (
	kindText cellKind = 1 << iota
	kindDate
	kindAmount
)

// field is a claim field that a CSV column can hold.
type field struct {
	name       string
	isOptional bool
	kind       cellKind
	parse      func(target *parsedRow, cell string, options *ReadOptions) error
}

var fields = []*field{
	{name: "claim_id", parse: bindCell(parseClaimID, func(c *claim.Claim) *string { return &c.ID })},
	{name: "attempt", isOptional: true, parse: bindCell(parseAttempt, func(c *claim.Claim) *int { return &c.Attempt })},
	{name: "loss_date", kind: kindDate, parse: bindCell(parseDate, func(c *claim.Claim) *string { return &c.LossDate })},
	{name: "claimed_cents", kind: kindAmount, parse: bindCell(parseCents, func(c *claim.Claim) *int64 { return &c.ClaimedCents })},
	{name: "coverage.type", kind: kindText, parse: bindCell(parseText, func(c *claim.Claim) *string { return &c.Coverage.Type })},
	{name: "coverage.limit_cents", kind: kindAmount, parse: bindCell(parseCents, func(c *claim.Claim) *int64 { return &c.Coverage.LimitCents })},
	{name: "coverage.deductible_cents", kind: kindAmount, parse: bindCell(parseCents, func(c *claim.Claim) *int64 { return &c.Coverage.DeductibleCents })},
	{name: "coverage.effective_from", kind: kindDate, parse: bindCell(parseDate, func(c *claim.Claim) *string { return &c.Coverage.EffectiveFrom })},
	{name: "coverage.effective_to", kind: kindDate, parse: bindCell(parseDate, func(c *claim.Claim) *string { return &c.Coverage.EffectiveTo })},
	{name: "narrative", kind: kindText, parse: bindCell(parseText, func(c *claim.Claim) *string { return &c.Narrative })},
}

func bindCell[T any](parse func(string, *ReadOptions) (T, error), getTarget func(*claim.Claim) *T) func(*parsedRow, string, *ReadOptions) error {
	return func(target *parsedRow, cell string, options *ReadOptions) (err error) {
		*getTarget(&target.Claim), err = parse(cell, options)
		return err
	}
}

// findField ignores letter case, spaces and punctuation in heading.
func findField(heading string) *field {
	normalized := normalizeHeading(heading)
	for _, candidate := range fields {
		if normalizeHeading(candidate.name) == normalized {
			return candidate
		}
	}
	return nil
}

func normalizeHeading(heading string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, heading)
}

// header is the header row of a CSV file.
type header struct {
	rowNumber int
	delimiter rune
	headings  []string
	// columns holds the field of each heading, or nil.
	columns []*field
}

// readHeader consumes any title lines and the header. The delimiter is the one
// that splits the header into field names.
func readHeader(input *bufio.Reader, options *ReadOptions) (*header, error) {
	var consumed strings.Builder
	for range maxTitleLines {
		titleBytes := consumed.Len()
		line, err := readNonBlankLine(input, &consumed)
		if err != nil {
			return nil, err
		}
		if line == "" && titleBytes == 0 {
			return nil, errors.New("input is empty")
		}
		for _, delimiter := range delimiters {
			if candidate := splitHeader(line, delimiter); candidate != nil {
				candidate.rowNumber = 1 + strings.Count(strings.TrimSuffix(consumed.String(), "\n"), "\n")
				if err := checkTitle(consumed.String()[:titleBytes], candidate.rowNumber); err != nil {
					return nil, err
				}
				return candidate, candidate.resolveColumns(options)
			}
		}
	}
	return nil, fmt.Errorf("input is not JSON, and its first %d lines have no CSV header with the columns %s; save a workbook as CSV UTF-8",
		maxTitleLines, formatFieldNames(fields))
}

// checkTitle returns an error if skipping the lines above the header would drop a claim.
func checkTitle(title string, headerRowNumber int) error {
	for index, line := range strings.Split(title, "\n") {
		if strings.ContainsFunc(delimiters, func(delimiter rune) bool { return hasClaimShape(line, delimiter) }) {
			return fmt.Errorf("row %d has the cells of a claim, but the header is in row %d; move the header above it", index+1, headerRowNumber)
		}
	}
	return nil
}

// splitHeader returns nil if line is not a header with that delimiter.
func splitHeader(line string, delimiter rune) *header {
	headings, err := newRecordReader(strings.NewReader(line), delimiter).Read()
	if err != nil {
		return nil
	}
	return newHeader(headings, delimiter)
}

// newHeader returns nil if too few of the headings name a field.
func newHeader(headings []string, delimiter rune) *header {
	candidate, fieldCount := &header{delimiter: delimiter, headings: headings}, 0
	for _, heading := range headings {
		column := findField(heading)
		candidate.columns = append(candidate.columns, column)
		if column != nil {
			fieldCount++
		}
	}
	if fieldCount < minHeaderFields {
		return nil
	}
	return candidate
}

func newRecordReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord = delimiter, -1
	reader.TrimLeadingSpace = delimiter != '\t' // Trimming would remove a tab delimiter.
	return reader
}

// resolveColumns adds the columns of declared facts, and validates all columns.
func (h *header) resolveColumns(options *ReadOptions) error {
	missing := slices.DeleteFunc(slices.Clone(fields), func(candidate *field) bool {
		return candidate.isOptional || slices.Contains(h.columns, candidate)
	})
	if len(missing) > 0 {
		return fmt.Errorf("row %d: header lacks the required columns %s", h.rowNumber, formatFieldNames(missing))
	}
	for index, column := range h.columns {
		if column == nil {
			var err error
			if column, err = findFactField(h.headings[index], options); err != nil {
				return fmt.Errorf("row %d: %s: %w", h.rowNumber, h.describeColumn(index), err)
			}
			h.columns[index] = column
		}
		if column != nil && strings.ContainsFunc(h.headings[index], isUnitSymbol) {
			return fmt.Errorf("row %d: %s: heading %.64q has a currency or percent sign, so the unit is ambiguous; write amounts in cents and remove the sign",
				h.rowNumber, h.describeColumn(index), h.headings[index])
		}
		if column == nil && strings.TrimSpace(h.headings[index]) != "" && !options.IgnoreUnknownColumns {
			return fmt.Errorf("row %d: column %s: %.64q is not a claim field; remove the column or pass --ignore-unknown-columns",
				h.rowNumber, formatColumnLetters(index), h.headings[index])
		}
		if column != nil && slices.ContainsFunc(h.columns[:index], func(earlier *field) bool { return earlier != nil && earlier.name == column.name }) {
			return fmt.Errorf("row %d: %s is a duplicate", h.rowNumber, h.describeColumn(index))
		}
	}
	return nil
}

func isUnitSymbol(character rune) bool {
	return character == '%' || character != '¢' && unicode.Is(unicode.Sc, character)
}

func formatFieldNames(list []*field) string {
	var names []string
	for _, candidate := range list {
		names = append(names, candidate.name)
	}
	return strings.Join(names, ", ")
}

// describeColumn returns text such as "column C (loss_date)".
func (h *header) describeColumn(index int) string {
	description := "column " + formatColumnLetters(index)
	if index < len(h.columns) && h.columns[index] != nil {
		description += " (" + h.columns[index].name + ")"
	}
	return description
}

// formatColumnLetters returns a spreadsheet's name for a zero-based column index: A, ..., Z, AA.
func formatColumnLetters(index int) string {
	if index < 0 {
		return ""
	}
	return formatColumnLetters(index/26-1) + string(rune('A'+index%26))
}
