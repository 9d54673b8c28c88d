package claim

import (
	"regexp"
	"strconv"
	"strings"
)

// dollarsPattern matches a non-negative dollar amount in US notation: commas
// only between groups of three digits, and at most two decimals. Thus "2,34"
// and "1.234", whose values depend on the locale, do not match.
var dollarsPattern = regexp.MustCompile(`^(?:\$ ?)?(0|[1-9][0-9]*|[1-9][0-9]{0,2}(?:,[0-9]{3})+)(?:\.([0-9]{1,2}))?$`)

// maxDollarsLength exceeds the length of MaxCents in every accepted notation.
const maxDollarsLength = 32

// parseDollars converts text to cents with integer arithmetic.
func parseDollars(text string) (cents int64, ok bool) {
	if len(text) > maxDollarsLength {
		return 0, false
	}
	match := dollarsPattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return 0, false
	}
	cents, err := strconv.ParseInt(strings.ReplaceAll(match[1], ",", "")+(match[2] + "00")[:2], 10, 64)
	return cents, err == nil && cents <= MaxCents
}
