package batch

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// minValueCells is the number of dates and amounts from which a line is taken to be a claim. A
// claim has six, and one of them may be empty or invalid.
const minValueCells = 5

// minNonDateCells counts the coverage type and the three amounts.
const minNonDateCells = 4

// valueCellPattern matches a date or an amount in any accepted or refused notation.
var valueCellPattern = regexp.MustCompile(`(?i)^\PL*(?:(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL*\PL*)?[0-9](?:\PL|[TZE]|[AP]M)*$`)

// hasClaimShape reports whether line has the cells of a claim, in any order of columns. It ignores
// quoting, because it serves to find the claims that a title or a quoted cell would hide.
func hasClaimShape(line string, delimiter rune) bool {
	return hasClaimCells(splitCells(line, delimiter))
}

var quotedCommasPattern = regexp.MustCompile(`"[^",]+(?:,[^",]+){1,2}"`)

// splitCells splits line at every delimiter, except at the commas of a quoted date.
func splitCells(line string, delimiter rune) []string {
	return strings.Split(quotedCommasPattern.ReplaceAllStringFunc(line, func(cell string) string {
		if isAcceptedDate(cell) {
			return strings.ReplaceAll(cell, ",", " ")
		}
		return cell
	}), string(delimiter))
}

// isAcceptedDate reports whether cell is a date in some order of its parts, and not a plain number.
func isAcceptedDate(cell string) bool {
	for order := range orderedLayouts {
		if _, err := parseDate(trimQuotes(cell), &ReadOptions{DateOrder: order}); err == nil {
			return nonDigits.MatchString(trimQuotes(cell))
		}
	}
	return false
}

func trimQuotes(cell string) string { return strings.Trim(cell, "\" \t\r\n") }

// hasClaimCells requires only one amount, because another one such as 20000000 looks like a date.
func hasClaimCells(cells []string) bool {
	return len(cells) >= requiredFieldCount && countCells(cells, isDateCell) >= 2 && slices.ContainsFunc(cells, isAmountCell) &&
		countCells(cells, isUnambiguousDateCell) <= len(cells)-minNonDateCells && countCells(cells, valueCellPattern.MatchString) >= minValueCells
}

// isUnambiguousDateCell excludes a number such as 20270124, which may be an ID or an amount.
func isUnambiguousDateCell(cell string) bool {
	_, err := strconv.ParseFloat(trimQuotes(cell), 64)
	return err != nil && isDateCell(cell)
}

func isAmountCell(cell string) bool {
	return valueCellPattern.MatchString(cell) && (groupedPattern.MatchString(trimQuotes(cell)) || !datePattern.MatchString(cell) && !isAcceptedDate(cell))
}

// isDateCell distinguishes a claim from a narrative, whose commas seldom enclose a whole date and nothing else.
func isDateCell(cell string) bool {
	return valueCellPattern.MatchString(cell) && !isAmountCell(cell)
}

// datePattern also matches the dates that parseDate refuses.
var datePattern = regexp.MustCompile(`\b(?:19|20)[0-9]{6}\b|[0-9][-/. ]\w+[-/. ][0-9]|\pL{3} [0-9]+,? [0-9]{2}|"\pL{3,9} [0-9]+$`)

func countCells(cells []string, isMatch func(string) bool) (count int) {
	for _, cell := range cells {
		if isMatch(cell) {
			count++
		}
	}
	return count
}

func countClaimLines(text string, delimiter rune) (count int) {
	for line := range strings.SplitSeq(text, "\n") {
		if hasClaimShape(line, delimiter) {
			count++
		}
	}
	return count
}

// hasSplitNumber reports whether two adjacent cells can be one number with a comma as its thousands separator.
func hasSplitNumber(cells []string) bool {
	for index := 1; index < len(cells); index++ {
		if groupedPattern.MatchString(cells[index-1] + "," + cells[index]) {
			return true
		}
	}
	return false
}
