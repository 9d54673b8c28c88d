package claim

import (
	"math/big"
	"regexp"
	"strings"
)

// dollarsPattern matches a non-negative amount in US notation. Commas are allowed only between
// groups of three digits, and there are at most two decimals. Thus "2,34" and "1.234", whose
// values depend on the locale, do not match.
var dollarsPattern = regexp.MustCompile(`^(?:\$ ?)?((?:0|[1-9][0-9]{0,17}|[1-9][0-9]{0,2}(?:,[0-9]{3}){1,5})(?:\.[0-9]{1,2})?)$`)

// ParseDollars converts an amount in US notation, such as 4500 or $4,500.25, to cents.
func ParseDollars(text string) (cents int64, ok bool) {
	match := dollarsPattern.FindStringSubmatch(strings.TrimSpace(text))
	if match == nil {
		return 0, false
	}
	return convertToCents(strings.ReplaceAll(match[1], ",", ""))
}

// parseNumber converts a JSON number of dollars to cents. Unlike text, it has no locale, so any
// notation of a whole number of cents is valid.
func parseNumber(literal string) (cents int64, ok bool) {
	// These limits bound the cost of the exact conversion.
	const maxLiteralLength, maxExponentLength = 1024, len("+999")
	if _, exponent, _ := strings.Cut(strings.ToLower(literal), "e"); len(literal) > maxLiteralLength || len(exponent) > maxExponentLength {
		return 0, false
	}
	return convertToCents(literal)
}

// convertToCents converts a decimal number of dollars exactly. It fails unless the result is a
// whole number of cents between 0 and MaxCents.
func convertToCents(decimal string) (cents int64, ok bool) {
	value, ok := new(big.Rat).SetString(decimal)
	if !ok || !value.Mul(value, big.NewRat(100, 1)).IsInt() || !value.Num().IsInt64() {
		return 0, false
	}
	cents = value.Num().Int64()
	return cents, cents >= 0 && cents <= MaxCents
}
