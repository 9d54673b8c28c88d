package claim

import (
	"strconv"
	"strings"
)

// maxDollarsLength exceeds the length of MaxCents in every accepted notation.
const maxDollarsLength = 32

// parseDollars converts a non-negative dollar amount in US notation to cents,
// with integer arithmetic. Commas are allowed only between groups of three
// digits, and there are at most two decimals. Thus "2,34" and "1.234", whose
// values depend on the locale, are refused.
func parseDollars(text string) (cents int64, ok bool) {
	if len(text) > maxDollarsLength {
		return 0, false
	}
	text, hasSymbol := strings.CutPrefix(strings.TrimSpace(text), "$")
	if hasSymbol {
		text = strings.TrimPrefix(text, " ")
	}
	dollars, decimals, hasPoint := strings.Cut(text, ".")
	if dollars == "" || dollars[0] == ',' || dollars[0] == '0' && len(dollars) > 1 || hasPoint && (decimals == "" || len(decimals) > 2) {
		return 0, false
	}
	if strings.Contains(dollars, ",") {
		for index := range len(dollars) {
			if (dollars[index] == ',') != ((len(dollars)-index)%len(",000") == 0) {
				return 0, false
			}
		}
	}
	// ParseUint accepts only digits.
	value, err := strconv.ParseUint(strings.ReplaceAll(dollars, ",", "")+(decimals + "00")[:2], 10, 63)
	return int64(value), err == nil && value <= MaxCents
}
