package batch

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"github.com/lorvane/quorate/claim"
)

var errUnknownColumns = errors.New("the row may be another header, so the columns of the rows below it are unknown")

// parsedRow collects the cells of one row.
type parsedRow struct {
	claim.Claim
	facts map[string]any
}

type csvReader struct {
	*header
	records *csv.Reader
	options ReadOptions
	// rowOffset converts a line number of records to a spreadsheet's row number.
	// Each quoted line break decrements it.
	rowOffset int
	// unparsed holds the input that records has buffered beyond its InputOffset.
	unparsed bytes.Buffer
	// lastCells and isFragment describe the last record that is not blank, and followsFragment the one before it.
	lastCells                   []string
	isFragment, followsFragment bool
	// lookahead returns the result that readWholeRow has read early. It is nil if there is none.
	lookahead rowReader
	// firstIDs maps each result of normalizeID to the first claim ID that had it.
	firstIDs map[string]string
}

func newCSVReader(input *bufio.Reader, options ReadOptions) (rowReader, error) {
	if options.LoadPolicy != nil {
		options.LoadPolicy = sync.OnceValues(options.LoadPolicy)
	}
	parsed, err := readHeader(input, &options)
	if err != nil {
		return nil, err
	}
	reader := &csvReader{header: parsed, options: options, rowOffset: parsed.rowNumber, firstIDs: map[string]string{}}
	reader.records = newRecordReader(io.TeeReader(input, &reader.unparsed), parsed.delimiter)
	return reader.readWholeRow, nil
}

func (r *csvReader) readRow() (Row, error) {
	for {
		cells, text, err := r.readRecord()
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			row := r.newRow(syntax.StartLine, cells)
			// The byte-order mark of a concatenated export precedes the quote of its first heading.
			if headings, err := newRecordReader(strings.NewReader(strings.TrimLeft(text, "\n"+byteOrderMark)), r.delimiter).Read(); err == nil && newHeader(headings, r.delimiter) != nil {
				if _, err := r.adoptHeader(headings); err != nil {
					return Row{}, err
				}
				r.isFragment = false
				continue
			}
			row.possibleIDs = append(row.possibleIDs, strings.FieldsFunc(text, func(character rune) bool { return character == r.delimiter || character == '"' })...)
			row.Err = fmt.Errorf("%s: %w", r.describeColumn(len(cells)), syntax.Err)
			if syntax.Line > syntax.StartLine {
				// The following lines may be the rest of a narrative, and must not become claims.
				return Row{}, fmt.Errorf("%s: %w; the end of the row is unknown", row.Location, row.Err)
			}
			if len(cells) == 0 || slices.ContainsFunc(cells, func(cell string) bool { return findField(cell) != nil }) {
				return Row{}, fmt.Errorf("%s: %w; %w", row.Location, row.Err, errUnknownColumns)
			}
			return row, r.checkLineEnd(text)
		}
		if errors.Is(err, io.EOF) {
			return Row{}, err
		}
		if err != nil {
			return Row{}, fmt.Errorf("after row %d: %w", r.rowNumber, err)
		}
		line, _ := r.records.FieldPos(0)
		row := r.newRow(line, cells)
		for index, cell := range cells {
			r.rowOffset -= strings.Count(cell, "\n")
			if lineNumber := r.findEnclosedClaim(cell); lineNumber > 0 {
				return Row{}, fmt.Errorf("%s: %s: line %d of the cell has the cells of a claim; remove the stray quote that joins the rows, or submit this claim as JSON",
					row.Location, r.describeColumn(index), lineNumber)
			}
		}
		if !slices.ContainsFunc(cells, isNonBlank) {
			continue
		}
		if row.Claim, row.Err = r.parseClaim(cells); row.Err == nil {
			r.isFragment = false
			r.assignAliases(&row)
			return row, nil
		}
		if len(cells) != len(r.columns) {
			if countClaimLines(strings.Join(cells, string(r.delimiter)), r.delimiter) > 1 {
				return Row{}, fmt.Errorf("%s has several lines with the cells of a claim; remove the stray quote that joins the rows", row.Location)
			}
			if err := r.checkLineEnd(text); err != nil {
				return Row{}, err
			}
			row.possibleIDs = append(row.possibleIDs, cells...)
		}
		if isHeader, err := r.adoptHeader(cells); err != nil || !isHeader {
			return row, err
		}
	}
}

// findEnclosedClaim returns the number of the first line of cell, after line 1, that looks like
// a row of its own, or 0. Two stray quotes make valid CSV in which one cell encloses whole rows.
func (r *csvReader) findEnclosedClaim(cell string) (lineNumber int) {
	for line := range strings.SplitSeq(cell, "\n") {
		if lineNumber++; lineNumber > 1 && hasClaimShape(line, r.delimiter) {
			return lineNumber
		}
	}
	// The last line has the start of one row, and the first line has the end of another.
	if firstLine, _, _ := strings.Cut(cell, "\n"); lineNumber > 1 && hasClaimShape(cell[strings.LastIndexByte(cell, '\n')+1:]+" "+firstLine, r.delimiter) {
		return lineNumber
	}
	return 0
}

// adoptHeader reports whether cells, which are not a valid claim, are a header, and then applies it
// to the following rows. Each part of concatenated exports has its own order of columns.
func (r *csvReader) adoptHeader(cells []string) (bool, error) {
	if next := newHeader(cells, r.delimiter); next != nil {
		next.rowNumber = r.rowNumber
		r.header = next
		return true, next.resolveColumns(&r.options)
	}
	filled := slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !isNonBlank(cell) })
	if len(filled) >= requiredFieldCount && countCells(filled, valueCellPattern.MatchString) == 0 {
		return false, fmt.Errorf("row %d has no date or amount; %w", r.rowNumber, errUnknownColumns)
	}
	return false, nil
}

func isNonBlank(cell string) bool { return strings.TrimSpace(cell) != "" }

func (r *csvReader) newRow(line int, cells []string) Row {
	r.rowNumber = line + r.rowOffset
	row := Row{Location: fmt.Sprintf("row %d", r.rowNumber)}
	if index := r.findColumn("claim_id"); index < len(cells) {
		var id string
		id, row.hasTextID = strings.CutPrefix(strings.Clone(strings.TrimSpace(cells[index])), textIDPrefix) // A substring would retain the whole record.
		if row.possibleIDs = []string{strings.TrimPrefix(id, byteOrderMark)}; claim.ValidateID(id) == nil {
			row.ClaimID = id
		}
		if normalizedID := normalizeID(claim.GetOriginalID(id)); normalizedID != "" {
			row.possibleIDs = append(row.possibleIDs, normalizedID)
		}
	}
	return row
}

func (r *csvReader) findColumn(name string) int {
	return slices.IndexFunc(r.columns, func(column *field) bool { return column != nil && column.name == name })
}

func (r *csvReader) parseClaim(cells []string) (*claim.Claim, error) {
	parsed := &parsedRow{Claim: claim.Claim{Terms: claim.Terms{Attempt: 1}}, facts: map[string]any{}}
	for index := range max(len(cells), len(r.columns)) {
		if err := r.parseCell(parsed, cells, index); err != nil {
			return nil, fmt.Errorf("%s: %w", r.describeColumn(index), err)
		}
	}
	if r.mayBeShifted(cells) {
		return nil, fmt.Errorf("the row has %d cells and the header has %d; quote each cell that contains %q, or remove the surplus delimiters",
			len(cells), len(r.columns), r.delimiter)
	}
	if len(parsed.facts) > 0 {
		encoded, err := json.Marshal(parsed.facts)
		if err != nil {
			return nil, err
		}
		if parsed.DeclaredFacts, err = claim.ParseDeclaredFacts(encoded); err != nil {
			return nil, err
		}
	}
	err := parsed.Validate()
	if invalid, ok := errors.AsType[*claim.FieldError](err); ok {
		return nil, fmt.Errorf("%s: %s", r.describeColumn(r.findColumn(invalid.Field)), invalid.Problem)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.describeColumn(r.findColumn("narrative")), err)
	}
	return &parsed.Claim, nil
}

// mayBeShifted reports whether the blank cells beyond the header may result from an unquoted delimiter. The last
// value has then moved into a column that was empty, which a valid row allows only if that column is not required.
func (r *csvReader) mayBeShifted(cells []string) bool {
	if len(cells) <= len(r.columns) {
		return false
	}
	for index, column := range slices.Backward(r.columns) {
		if isNonBlank(cells[index]) {
			return column == nil || column.isOptional || r.delimiter == ',' && hasSplitNumber(cells)
		}
	}
	return false
}

func (r *csvReader) parseCell(target *parsedRow, cells []string, index int) error {
	isInHeader := index < len(r.columns)
	switch {
	case index >= len(cells):
		// An unquoted line break or the end of a truncated file may have cut the row.
		if isNonBlank(r.headings[index]) {
			return fmt.Errorf("is missing; the row has %d cells and the header has %d; quote each cell with a line break, and write empty cells too", len(cells), len(r.columns))
		}
		return nil
	case isInHeader && r.columns[index] != nil:
		if !utf8.ValidString(cells[index]) {
			return errors.New("is not valid UTF-8; save the file as CSV UTF-8, or pass --encoding (such as windows-1252)")
		}
		if !isNonBlank(cells[index]) && !r.columns[index].isOptional {
			return errors.New("is empty")
		}
		return r.columns[index].parse(target, strings.TrimSpace(cells[index]), &r.options)
	case !isNonBlank(cells[index]) || (isInHeader && r.options.IgnoreUnknownColumns):
		return nil
	case isInHeader:
		return errors.New("has a value but no heading; remove the column or pass --ignore-unknown-columns")
	default:
		return fmt.Errorf("has a value but no heading; a cell that contains %q must be quoted", r.delimiter)
	}
}
