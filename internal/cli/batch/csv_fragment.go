package batch

import (
	"fmt"
	"iter"
	"slices"
	"strings"
)

// minAlignedCells exceeds what a list of only dates or only amounts can have.
const minAlignedCells = 4

// readWholeRow fails a row whose text may extend into an adjacent fragment, which is a record that does not look like a row.
// An unquoted line break in a cell causes one, and the remaining line can be a valid claim.
func (r *csvReader) readWholeRow() (Row, error) {
	readRow := r.readRow
	if r.lookahead != nil {
		readRow, r.lookahead = r.lookahead, nil
	}
	row, err := readRow()
	if err != nil || row.Err != nil {
		return row, err
	}
	const advice = "line, which is not a claim; put that line inside the cell's quotes, or correct or remove it"
	if column := r.findOuterTextColumn(slices.All(r.lastCells)); column != "" && r.followsFragment {
		row.Claim, row.Err = nil, fmt.Errorf("%s: may begin in the previous %s", column, advice)
	} else if column := r.findOuterTextColumn(slices.Backward(r.lastCells)); column != "" {
		next, nextErr := r.readRow()
		r.lookahead = func() (Row, error) { return next, nextErr }
		if r.isFragment {
			row.Claim, row.Err = nil, fmt.Errorf("%s: may continue in the next %s", column, advice)
		}
	}
	return row, nil
}

// findOuterTextColumn describes the first text column of cells, unless a date, an amount or a cell that needs
// quotes precedes it. It skips the ID and empty or ignored cells, because delimiters in the text may have caused them.
func (r *csvReader) findOuterTextColumn(cells iter.Seq2[int, string]) string {
	for index, cell := range cells {
		switch {
		case strings.ContainsAny(cell, "\"\n"+string(r.delimiter)):
			return ""
		case index >= len(r.columns) || r.columns[index] == nil:
		case r.columns[index].isText:
			return r.describeColumn(index)
		case isNonBlank(cell) && r.columns[index].name != "claim_id":
			return ""
		}
	}
	return ""
}

// readRecord returns the next record, and updates lastCells, isFragment and followsFragment.
func (r *csvReader) readRecord() ([]string, error) {
	startOffset := r.records.InputOffset()
	cells, err := r.records.Read()
	// After a syntax error, text also has the cells that the parser did not reach.
	text := string(r.unparsed.Next(int(r.records.InputOffset() - startOffset)))
	if err != nil || slices.ContainsFunc(cells, isNonBlank) {
		r.lastCells, r.followsFragment = cells, r.isFragment
		r.isFragment = isNonBlank(text) && r.countAlignedCells(cells) < minAlignedCells &&
			!hasClaimShape(text, r.delimiter) && newHeader(cells, r.delimiter) == nil
	}
	return cells, err
}

// countAlignedCells returns the number of a claim's six dates and amounts whose cell is empty or has that type.
func (r *csvReader) countAlignedCells(cells []string) (count int) {
	addMatches := func(hasType func(string) bool, names ...string) {
		for _, name := range names {
			if index := r.findColumn(name); index < len(cells) && (!isNonBlank(cells[index]) || hasType(cells[index])) {
				count++
			}
		}
	}
	addMatches(isDateCell, "loss_date", "coverage.effective_from", "coverage.effective_to")
	addMatches(isAmountCell, "claimed_cents", "coverage.limit_cents", "coverage.deductible_cents")
	return count
}
