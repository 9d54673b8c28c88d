package batch

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/lorvane/quorate/claim"
)

type csvReader struct {
	*header
	records *csv.Reader
	options ReadOptions
	// rowOffset converts a line number of records to a spreadsheet's row number.
	// Each quoted line break decrements it.
	rowOffset int
}

func newCSVReader(input *bufio.Reader, options ReadOptions) (rowReader, error) {
	parsed, err := readHeader(input, &options)
	if err != nil {
		return nil, err
	}
	reader := &csvReader{header: parsed, records: newRecordReader(input, parsed.delimiter), options: options, rowOffset: parsed.rowNumber}
	return reader.readRow, nil
}

func (r *csvReader) readRow() (Row, error) {
	for {
		cells, err := r.records.Read()
		if syntax, ok := errors.AsType[*csv.ParseError](err); ok {
			row := r.newRow(syntax.StartLine, cells)
			row.Err = fmt.Errorf("%s: %w", r.describeColumn(len(cells)), syntax.Err)
			if syntax.Line > syntax.StartLine {
				// The following lines may be the rest of a narrative, and must not become claims.
				return Row{}, fmt.Errorf("%s: %w; the end of the row is unknown", row.Location, row.Err)
			}
			return row, nil
		}
		if errors.Is(err, io.EOF) {
			return Row{}, err
		}
		if err != nil {
			return Row{}, fmt.Errorf("after row %d: %w", r.rowNumber, err)
		}
		line, _ := r.records.FieldPos(0)
		row := r.newRow(line, cells)
		for _, cell := range cells {
			r.rowOffset -= strings.Count(cell, "\n")
		}
		// Concatenated exports repeat the header.
		if slices.ContainsFunc(cells, isNonBlank) && !slices.Equal(cells, r.headings) {
			row.Claim, row.Err = r.parseClaim(cells)
			return row, nil
		}
	}
}

func isNonBlank(cell string) bool { return strings.TrimSpace(cell) != "" }

func (r *csvReader) newRow(line int, cells []string) Row {
	r.rowNumber = line + r.rowOffset
	row := Row{Location: fmt.Sprintf("row %d", r.rowNumber)}
	if index := r.findColumn("claim_id"); index < len(cells) && claim.ValidateID(strings.TrimSpace(cells[index])) == nil {
		row.ClaimID = strings.Clone(strings.TrimSpace(cells[index])) // A substring would retain the whole record.
	}
	return row
}

func (r *csvReader) findColumn(name string) int {
	return slices.IndexFunc(r.columns, func(column *field) bool { return column != nil && column.name == name })
}

func (r *csvReader) parseClaim(cells []string) (*claim.Claim, error) {
	parsed := &claim.Claim{Terms: claim.Terms{Attempt: 1}}
	for index := range max(len(cells), len(r.columns)) {
		if err := r.parseCell(parsed, cells, index); err != nil {
			return nil, fmt.Errorf("%s: %w", r.describeColumn(index), err)
		}
	}
	err := parsed.Validate()
	if invalid, ok := errors.AsType[*claim.FieldError](err); ok {
		return nil, fmt.Errorf("%s: %s", r.describeColumn(r.findColumn(invalid.Field)), invalid.Problem)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", r.describeColumn(r.findColumn("narrative")), err)
	}
	return parsed, nil
}

func (r *csvReader) parseCell(target *claim.Claim, cells []string, index int) error {
	isInHeader := index < len(r.columns)
	switch {
	case index >= len(cells):
		if r.columns[index] != nil && !r.columns[index].isOptional {
			return fmt.Errorf("is missing; the row has %d cells and the header has %d", len(cells), len(r.columns))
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
