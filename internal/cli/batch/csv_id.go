package batch

import (
	"context"
	"errors"
	"fmt"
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

	// monthPattern also has the ASCII abbreviations of Dutch, French, German, Italian, Nordic, Portuguese and Spanish locales.
	monthPattern = `(?:jan|feb|mar|apr|may|jun|jul|aug|sept?|oct|nov|dec|` +
		`janv|ene|gen|fev|mars|mrt|mrz|abr|avr|mag|mai|maj|mei|giu|juin|juil|lug|ago|set|okt|ott|out|des|dez|dic)\.?`
	idAdvice = "restore the IDs and save their column as text, or pass --text-ids if no spreadsheet has converted them"
)

var (
	convertedIDPattern = regexp.MustCompile(`^(?:[0-9]+\.(?:0+|[0-9]+[eE][-+]?[0-9]+)|[0-9][eE][-+][0-9]+)(?:~|$)`)
	dateIDPattern      = regexp.MustCompile(`(?i)^(?:[0-9]{1,2}[-.]` + monthPattern + `(?:[-.](?:[0-9]{2}){1,2})?|` + monthPattern + `[-.][0-9]{2})$`)
	threePartIDPattern = regexp.MustCompile(`^[0-9]+(?:[-.][0-9]+){2}$`)
	numericIDPattern   = regexp.MustCompile(`^[0-9]+(?:\.[0-9]+)?$`)
)

// aliasError fails one row, whose claim may already exist under an alias of its ID.
type aliasError struct{ error }

func parseClaimID(cell string, options *ReadOptions) (string, error) {
	switch {
	case options.HasTextIDs:
	case convertedIDPattern.MatchString(cell) || isRoundedID(cell):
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
	return dateIDPattern.MatchString(id) || threePartIDPattern.MatchString(id) &&
		matchLayouts(dateSeparators.ReplaceAllString(id, " "), slices.Concat(unambiguousLayouts, orderedLayouts["dmy"], orderedLayouts["mdy"])) != ""
}

// isUntraceableID reports whether a conversion of id gives an ID that is neither refused nor has id as an alias.
func isUntraceableID(id string) bool {
	if !numericIDPattern.MatchString(id) {
		return false
	}
	integer, _, isDecimal := strings.Cut(id, ".")
	isPadded, isLong := len(integer) > 1 && integer[0] == '0', len(id) > maxAliasLength
	return isPadded && isLong || isDecimal && (isPadded || isLong)
}

// listAliases returns the other IDs that a conversion to a number can make of id, or turn into id.
func listAliases(id string) (aliases []string) {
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
	return slices.DeleteFunc(aliases, func(alias string) bool { return alias == id })
}

// assignAliases completes a valid row. It compares the rows of the input, because no lookup sees a concurrent submission.
func (r *csvReader) assignAliases(row *Row) {
	if r.options.HasTextIDs {
		return
	}
	if row.aliases = listAliases(row.ClaimID); row.aliases == nil {
		return
	}
	if number, err := strconv.ParseUint(row.ClaimID, 10, 64); err == nil {
		if length, isRepeated := r.idLengths[number]; isRepeated && length != len(row.ClaimID) {
			row.Claim, row.Err = nil, fmt.Errorf("an earlier row has the ID %0*d, which differs only in leading zeros; %s", length, number, idAdvice)
			return
		}
		r.idLengths[number] = len(row.ClaimID)
	}
}

// checkAliases returns an aliasError if the ID of row is new, and its claim exists under an alias.
func (p *poster) checkAliases(ctx context.Context, row *Row) error {
	for _, alias := range row.aliases {
		result, err := p.findResult(ctx, alias)
		if err != nil {
			return err
		}
		if result == nil || !isSameClaim(row.Claim, &result.Decision) {
			continue
		}
		if own, err := p.findResult(ctx, row.ClaimID); err != nil || own != nil {
			return err
		}
		return aliasError{fmt.Errorf("claim %s exists, and a spreadsheet takes both IDs for the same number; "+
			"if it is this claim, write its ID in the row, and otherwise submit this row alone with --text-ids", alias)}
	}
	return nil
}

// isSameClaim ignores the content if the IDs differ only in leading zeros, because the row may have been edited too.
// Other aliases, such as 7.1 and 7.10, can be members of one sequence of IDs.
func isSameClaim(subject *claim.Claim, aliasDecision *claim.Decision) bool {
	facts := subject.GetFacts()
	facts.ID, facts.Attempt = aliasDecision.ClaimID, aliasDecision.Attempt
	return strings.TrimLeft(subject.ID, "0") == strings.TrimLeft(facts.ID, "0") || facts.ComputeDigest() == aliasDecision.ClaimDigest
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
		err = aliasError{fmt.Errorf("a numeric ID needs a search for its other spellings: %w; use a token that can read, or pass --text-ids if no spreadsheet has converted the IDs", err)}
	}
	return result, p.attributeFailure(ctx, err)
}
