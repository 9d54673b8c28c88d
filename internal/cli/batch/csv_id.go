package batch

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/verify"
)

// A spreadsheet rewrites an ID that looks like a number or a date. The new ID would name a new history, and the
// claim would be paid a second time. Where an ID has few possible sources or results, these aliases are looked up
// before its submission. The results of the other common conversions are refused.

const (
	// spreadsheetDigitCount is the number of significant digits that a spreadsheet keeps.
	spreadsheetDigitCount = 15
	// maxAliasLength bounds the number of aliases of an ID.
	maxAliasLength = spreadsheetDigitCount + 1

	// Outside this range, a spreadsheet writes a number with an exponent or as a rounded ID. Both are refused.
	minPlainNumber, maxPlainNumber = 1e-20, 1e16

	// monthPattern also has the ASCII abbreviations of Dutch, French, German, Italian, Nordic, Portuguese and Spanish locales.
	monthPattern = `(?:jan|feb|mar|apr|may|jun|jul|aug|sept?|oct|nov|dec|` +
		`janv|ene|gen|fev|mars|mrt|mrz|abr|avr|mag|mai|maj|mei|giu|juin|juil|lug|ago|set|okt|ott|out|des|dez|dic)\.?`
	idAdvice = "restore the IDs and save their column as text, or pass --text-ids if no spreadsheet has converted them"
)

var (
	convertedIDPattern = regexp.MustCompile(`^(?:[0-9]+\.(?:0+|[0-9]+[eE][-+]?[0-9]+)|[0-9][eE][-+][0-9]+)(?:~|$)`)
	dateIDPattern      = compileDateIDPattern(monthPattern)
	threePartIDPattern = regexp.MustCompile(`^[0-9]+(?:[-.][0-9]+){2}$`)
	numericIDPattern   = regexp.MustCompile(`^[0-9]+(?:\.[0-9]+)?$`)
	groupedIDPattern   = regexp.MustCompile(`^[1-9][0-9]{0,2}(?:\.[0-9]{3})+$`)
	integerIDPattern   = regexp.MustCompile(`^0*([0-9]+)(?:\.0*)?$`)
	booleanIDPattern   = regexp.MustCompile(`(?i)^(?:true|false)$`)
	// floatIDPattern matches a number with a trailing decimal point or an exponent.
	floatIDPattern = regexp.MustCompile(`^[0-9]+(?:\.|(?:\.[0-9]*)?[eE]-?[0-9]+)$`)
)

// aliasError fails one row, whose claim may already exist under an alias of its ID.
type aliasError struct{ error }

func (e aliasError) Unwrap() error { return e.error }

func parseClaimID(cell string, options *ReadOptions) (string, error) {
	switch {
	case options.HasTextIDs:
	case convertedIDPattern.MatchString(cell) || isRoundedID(cell) || groupedIDPattern.MatchString(cell) && isRoundedID(normalizeID(cell)):
		return "", fmt.Errorf("%.32q looks like an ID that was converted to a number; %s", cell, idAdvice)
	case isDateID(cell):
		return "", fmt.Errorf("%.32q looks like an ID that was converted to a date; %s", cell, idAdvice)
	case isUntraceableID(cell):
		return "", fmt.Errorf("%.32q could not be recognized once a spreadsheet has shortened it; submit it as JSON, or pass --text-ids and keep the column as text", cell)
	}
	return cell, nil
}

// isRoundedID reports whether id has two or more digits beyond spreadsheetDigitCount, and all of them are 0.
func isRoundedID(id string) bool {
	return len(id) > maxAliasLength && !nonDigits.MatchString(id) && id[0] != '0' && len(strings.TrimRight(id, "0")) <= spreadsheetDigitCount
}

func isDateID(id string) bool {
	return dateIDPattern.MatchString(id) || isLocalDateID(id) || threePartIDPattern.MatchString(id) &&
		matchLayouts(dateSeparators.ReplaceAllString(id, " "), slices.Concat(unambiguousLayouts, orderedLayouts["dmy"], orderedLayouts["mdy"])) != ""
}

// isUntraceableID reports whether a conversion of id gives an ID that is neither refused nor has id as an alias.
func isUntraceableID(id string) bool {
	if _, isFloat := parseFloatID(id); isFloat || booleanIDPattern.MatchString(id) {
		return !slices.Contains(listNotations(normalizeID(id)), id)
	}
	if !numericIDPattern.MatchString(id) {
		return false
	}
	integer, _, isDecimal := strings.Cut(id, ".")
	isPadded, isLong := len(integer) > 1 && integer[0] == '0', len(id) > maxAliasLength
	return isPadded && isLong || isDecimal && (isPadded || isLong)
}

// parseFloatID fails unless id matches floatIDPattern, and a spreadsheet can write its value as a plain number.
func parseFloatID(id string) (value float64, isValid bool) {
	if !floatIDPattern.MatchString(id) {
		return 0, false
	}
	value, err := strconv.ParseFloat(id, 64)
	return value, err == nil && (value == 0 || minPlainNumber <= value && value < maxPlainNumber)
}

// normalizeID returns the plain form of the integer or Boolean that id denotes, or "" if it denotes neither.
func normalizeID(id string) string {
	if value, isFloat := parseFloatID(id); isFloat && value == math.Trunc(value) {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	switch match := integerIDPattern.FindStringSubmatch(id); {
	case groupedIDPattern.MatchString(id):
		return strings.ReplaceAll(id, ".", "")
	case match != nil:
		return match[1]
	case booleanIDPattern.MatchString(id):
		return strings.ToUpper(id)
	}
	return ""
}

// listNotations returns the common notations, without leading zeros, of a result of normalizeID.
func listNotations(normalizedID string) []string {
	if normalizedID == "" || len(normalizedID) > maxAliasLength {
		return nil
	}
	if booleanIDPattern.MatchString(normalizedID) {
		return listCaseVariants(normalizedID)
	}
	groupedID := normalizedID
	for index := len(groupedID) - 3; index > 0; index -= 3 {
		groupedID = groupedID[:index] + "." + groupedID[index:]
	}
	notations := []string{normalizedID, groupedID}
	if len(normalizedID) > spreadsheetDigitCount {
		return notations
	}
	for end := len(normalizedID) - 1; end > 0 && normalizedID[end] == '0'; end-- {
		exponent := strconv.Itoa(len(normalizedID) - end)
		notations = append(notations, normalizedID[:end]+"E"+exponent, normalizedID[:end]+"e"+exponent)
	}
	return append(notations, normalizedID+".")
}

// listAliases returns the other IDs that a conversion to a number or a Boolean can make of id, or turn into id.
func listAliases(id string) []string {
	normalizedID := normalizeID(id)
	aliases := slices.Concat(listDigitVariants(id), listDigitVariants(normalizedID), listNotations(normalizedID), listCaseVariants(id))
	slices.Sort(aliases)
	return slices.DeleteFunc(slices.Compact(aliases), func(alias string) bool { return alias == id })
}

// listDigitVariants returns the forms of id with other leading or trailing zeros, or another rounding.
func listDigitVariants(id string) (aliases []string) {
	if len(id) > maxAliasLength || !numericIDPattern.MatchString(id) {
		return nil
	}
	switch number, err := strconv.ParseUint(id, 10, 64); {
	case err != nil:
		for alias := strings.TrimRight(id, "0"); len(alias) <= maxAliasLength; alias += "0" {
			aliases = append(aliases, alias)
		}
	case len(id) > spreadsheetDigitCount && id[0] != '0':
		// One program truncates the last digit, and another rounds it.
		isRounded := func(source, result uint64) bool { return result == source/10*10 || result == (source+5)/10*10 }
		for other := number - 9; other <= number+9; other++ {
			if isRounded(number, other) || isRounded(other, number) {
				aliases = append(aliases, strconv.FormatUint(other, 10))
			}
		}
	default:
		for alias := strconv.FormatUint(number, 10); len(alias) <= maxAliasLength; alias = "0" + alias {
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

// assignAliases completes a valid row. It compares the rows of the input, because no lookup sees a concurrent submission.
func (r *csvReader) assignAliases(row *Row) {
	row.aliases, row.hasTextID = listAliases(row.ClaimID), r.options.HasTextIDs
	normalizedID := normalizeID(row.ClaimID)
	if row.hasTextID || normalizedID == "" {
		return
	}
	if firstID, isRepeated := r.firstIDs[normalizedID]; !isRepeated {
		r.firstIDs[strings.Clone(normalizedID)] = strings.Clone(row.ClaimID)
	} else if firstID != row.ClaimID {
		row.Claim, row.Err = nil, fmt.Errorf("an earlier row has the ID %s, which a spreadsheet takes for the same value; %s", firstID, idAdvice)
	}
}

// checkAliases returns an aliasError if the ID of row is new, and its claim exists under an alias.
func (p *poster) checkAliases(ctx context.Context, row *Row) error {
	for _, alias := range row.aliases {
		result, err := p.findResult(ctx, alias)
		if row.hasTextID && errors.Is(err, client.ErrForbidden) {
			return nil
		}
		if err != nil {
			return err
		}
		if result == nil || !isSameClaim(row, &result.Decision) {
			continue
		}
		if own, err := p.findResult(ctx, row.ClaimID); err != nil || own != nil {
			return err
		}
		return aliasError{fmt.Errorf("claim %s exists, and a spreadsheet takes both IDs for the same value; "+
			"if it is this claim, write its ID in the row, and otherwise submit this row alone with --text-ids, or as JSON if both claims have the same content", alias)}
	}
	return nil
}

// isSameClaim ignores the content if both IDs denote one integer or Boolean, because the row may have been edited too.
// Other aliases, such as 7.1 and 7.10, can be members of one sequence of IDs, as can any two with HasTextIDs.
func isSameClaim(row *Row, aliasDecision *claim.Decision) bool {
	if normalizedID := normalizeID(row.ClaimID); !row.hasTextID && normalizedID != "" && normalizedID == normalizeID(aliasDecision.ClaimID) {
		return true
	}
	facts := row.Claim.GetFacts()
	facts.ID, facts.Attempt = aliasDecision.ClaimID, aliasDecision.Attempt
	return facts.ComputeDigest() == aliasDecision.ClaimDigest
}

// findResult returns nil if claimID is unknown, and waits for the decision of a pending claim.
func (p *poster) findResult(ctx context.Context, claimID string) (result *verify.Result, err error) {
	err = p.sendWithRetries(ctx, func(ctx context.Context) (err error) {
		if result, err = p.gateway.Get(ctx, claimID); errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
	if errors.Is(err, client.ErrForbidden) {
		err = aliasError{fmt.Errorf("this ID needs a search for its other spellings: %w; use a token that can read, or pass --text-ids if no spreadsheet has converted the IDs", err)}
	}
	return result, p.attributeFailure(ctx, err)
}
