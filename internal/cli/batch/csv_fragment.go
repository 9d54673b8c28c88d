package batch

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/lorvane/quorate/claim"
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
	for index, id := range row.possibleIDs {
		row.possibleIDs[index] = strings.TrimPrefix(strings.TrimSpace(id), textIDPrefix)
	}
	if err != nil || row.Err != nil {
		isCutOff := len(r.lastCells) < len(r.columns)
		isConverted := !row.hasTextID && findConvertibleKind(row.ClaimID) != ""
		row.isFooter = r.isFragment && (!isCutOff || r.findColumn("claim_id") < len(r.lastCells) && !isIDPrefix(r.lastCells[r.findColumn("claim_id")]))
		row.mayLackID = isCutOff || isConverted || r.countAlignedCells(r.lastCells) < minAlignedCells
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

// findOuterTextColumn describes the first text column of cells, unless a cell with an escaped quote, or both a date and
// an amount, precede it. Any other preceding cells may result from delimiters in the text. Enclosing quotes do not
// show that the writer quotes its cells, because a line of the text may be a quotation.
func (r *csvReader) findOuterTextColumn(cells iter.Seq2[int, string]) string {
	var precedingKinds cellKind
	for index, cell := range cells {
		if precedingKinds == kindDate|kindAmount || strings.Contains(cell, `"`) {
			break
		}
		if r.getKind(index) == kindText {
			return r.describeColumn(index)
		}
		precedingKinds |= r.getKind(index)
	}
	return ""
}

func (h *header) getKind(index int) cellKind {
	if index >= len(h.columns) || h.columns[index] == nil {
		return 0
	}
	return h.columns[index].kind
}

// readRecord returns the next record, and updates lastCells, isFragment and followsFragment.
// After a syntax error, only text has the cells that the parser did not reach.
func (r *csvReader) readRecord() (cells []string, text string, err error) {
	startOffset := r.records.InputOffset()
	cells, err = r.records.Read()
	text = string(r.unparsed.Next(int(r.records.InputOffset() - startOffset)))
	if err != nil || slices.ContainsFunc(cells, isNonBlank) {
		r.lastCells, r.followsFragment = cells, r.isFragment
		r.isFragment = isNonBlank(text) && r.countAlignedCells(cells) < minAlignedCells &&
			!hasClaimShape(text, r.delimiter) && newHeader(cells, r.delimiter) == nil
	}
	return cells, text, err
}

// countAlignedCells returns the number of a claim's six dates and amounts whose cell has that type.
func (r *csvReader) countAlignedCells(cells []string) (count int) {
	for index, cell := range cells {
		if kind := r.getKind(index); kind == kindDate && isDateCell(cell) || kind == kindAmount && isAmountCell(cell) {
			count++
		}
	}
	return count
}

// checkLineEnd returns an error if text, which is no valid row, begins with the cells of a claim and continues with a
// row or a header. The missing line break hides a claim ID, so the later rows of that history could not be skipped.
func (r *csvReader) checkLineEnd(text string) error {
	cells := splitCells(text, r.delimiter)
	lastIndex := sort.Search(len(cells), func(index int) bool { return index >= len(r.columns)-1 && hasClaimCells(cells[:index+1]) })
	if rest := cells[lastIndex:]; len(rest) >= len(r.columns) && hasClaimCells(rest) || newHeader(rest, r.delimiter) != nil {
		return fmt.Errorf("row %d continues with another row or a header; insert the missing line break", r.rowNumber)
	}
	return nil
}

// isIDPrefix reports whether cell may be what a cut has left of an ID. A crash can pad a file with zero bytes.
func isIDPrefix(cell string) bool {
	id := strings.TrimPrefix(strings.TrimSpace(strings.TrimRight(cell, "\x00")), textIDPrefix)
	return id == "" || claim.ValidateID(id) == nil
}
