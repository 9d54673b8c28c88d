package batch

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/lorvane/quorate/claim"
)

// A spreadsheet rewrites a cell that looks like a number, a date or a Boolean. The new ID would name a new history,
// and the claim would be paid a second time. A CSV ID of these kinds, whether it is the source or the result of a
// conversion, therefore needs textIDPrefix. Plain integers and upper-case words are exempt, because they read back
// unchanged; csv_id_alias.go searches for the IDs that convert to them.

const (
	// textIDPrefix makes a cell text for every spreadsheet. It is no part of the ID, which cannot contain a colon.
	textIDPrefix = "id:"
	// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps.
	spreadsheetDigitCount = 15
	// From minExponentDigitCount digits, a spreadsheet may save an integer with only mantissaDigitCount significant digits.
	minExponentDigitCount, mantissaDigitCount = 12, 6
)

var (
	numberIDPattern       = regexp.MustCompile(`^[0-9]+(?:(?:\.[0-9]*)?(?:[eE][-+]?[0-9]+)?|(?:\.[0-9]{3})+)$`)
	plainIntegerIDPattern = regexp.MustCompile(`^(?:0|[1-9][0-9]*)$`)
	// wordIDPattern matches the Booleans of every language whose words for them are valid IDs.
	wordIDPattern = regexp.MustCompile(`^[A-Za-z]{2,10}$`)

	// In the patterns of dates, D is a day, a numeric month or a short year, Y is a full year,
	// M is a month's abbreviation in any language, R is a Roman numeral, and _ is a separator.
	datePartReplacer = strings.NewReplacer("D", `[0-9]{1,2}`, "Y", `[1-9][0-9]{3}`, "M", `[A-Za-z]{2,6}\.?`, "R", `[IVX]{1,4}`, "_", `[-.]`)
	dateIDPattern    = regexp.MustCompile(datePartReplacer.Replace(`^(?:(?:Y_D|D_D)(?:_D)?|D_(?:D_)?Y|D\.R|D_R(?:_D|_Y)|R\.[0-9]{2})\.?$`))
	// monthNamePattern captures the month, which is the first or the second group.
	monthNamePattern = regexp.MustCompile(datePartReplacer.Replace(`^(?:(M)_[0-9]{2}|D_(M)(?:_D|_Y)?\.?)$`))
	// monthFirstLayouts apply to an ID without its separators.
	monthFirstLayouts   = []string{"Jan2", "Jan06", "Jan2006", "January2", "January06", "January2006"}
	englishMonthLayouts = []string{"Jan", "January"}
)

func parseClaimID(cell string, _ *ReadOptions) (string, error) {
	id, hasPrefix := strings.CutPrefix(cell, textIDPrefix)
	if kind := findConvertibleKind(claim.GetOriginalID(id)); kind != "" && !hasPrefix {
		return "", fmt.Errorf("%.32q looks like %s, which a spreadsheet rewrites, and a claim under a new ID is paid again; "+
			"take the ID from its source system and write %q before it, as in %s0004711, or submit the claim as JSON", cell, kind, textIDPrefix, textIDPrefix)
	}
	return id, nil
}

// findConvertibleKind names the kind of value that a spreadsheet may take id for, or returns "" if id needs no prefix.
func findConvertibleKind(id string) string {
	switch {
	case numberIDPattern.MatchString(id) && !isExactInteger(id):
		return "a number"
	case isDateID(id):
		return "a date"
	case wordIDPattern.MatchString(id) && id != strings.ToUpper(id):
		return "a Boolean in some language"
	}
	return ""
}

// isExactInteger reports whether id is an integer that a spreadsheet holds exactly, and cannot have made by rounding.
func isExactInteger(id string) bool {
	return plainIntegerIDPattern.MatchString(id) && len(id) <= spreadsheetDigitCount &&
		(len(id) < minExponentDigitCount || len(strings.TrimRight(id, "0")) > mantissaDigitCount)
}

// isDateID exempts PRO-27, 27-AUTO-1001 and claim-27: no spreadsheet writes a month in upper case, or has one of that name.
// If one reads such an ID as a date, the form that it writes is refused.
func isDateID(id string) bool {
	if dateIDPattern.MatchString(id) || matchLayouts(dateSeparators.ReplaceAllString(id, ""), monthFirstLayouts) != "" {
		return true
	}
	groups := monthNamePattern.FindStringSubmatch(id)
	if groups == nil {
		return false
	}
	month := strings.TrimSuffix(groups[1]+groups[2], ".")
	return month != strings.ToUpper(month) && !strings.HasPrefix(strings.ToLower(id), "claim") || matchLayouts(month, englishMonthLayouts) != ""
}
