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

// A cluster can hold 0004711 from JSON, from an earlier release or from a cell with textIDPrefix, and a CSV row can then
// have 4711. The aliases of an ID are the other notations of its integer or word. They are looked up before its submission.

// maxAliasLength bounds the padding of an ID's aliases, each of which costs a read. It is the width of a 64-bit integer.
const maxAliasLength = 20

var (
	groupedIDPattern = regexp.MustCompile(`^[1-9][0-9]{0,2}(?:\.[0-9]{3})+$`)
	decimalIDPattern = regexp.MustCompile(`^[0-9]+\.[0-9]*[1-9]0*$`)
	// A spreadsheet loses the last digit of such an ID. Longer ones have too many sources for a search.
	roundedIDPattern = regexp.MustCompile(`^[1-9][0-9]{15}$`)
)

// aliasError fails one row, whose claim may already exist under an alias of its ID.
type aliasError struct{ error }

func (e aliasError) Unwrap() error { return e.error }

// normalizeID returns the plain form of the integer or word that id denotes, or "" if a spreadsheet holds neither exactly.
func normalizeID(id string) string {
	if wordIDPattern.MatchString(id) {
		return strings.ToUpper(id)
	}
	if !numberIDPattern.MatchString(id) {
		return ""
	}
	if groupedIDPattern.MatchString(id) {
		id = strings.ReplaceAll(id, ".", "")
	}
	if value, err := strconv.ParseFloat(id, 64); err == nil && value == math.Trunc(value) && value < math.Pow10(spreadsheetDigitCount) {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return ""
}

// listNotations returns the common notations of a result of normalizeID.
func listNotations(normalizedID string) []string {
	if wordIDPattern.MatchString(normalizedID) {
		lowerCase := strings.ToLower(normalizedID)
		return []string{normalizedID, lowerCase, normalizedID[:1] + lowerCase[1:]}
	}
	groupedID := normalizedID
	for index := len(groupedID) - 3; index > 0; index -= 3 {
		groupedID = groupedID[:index] + "." + groupedID[index:]
	}
	notations := []string{groupedID, normalizedID + "."}
	for paddedID := normalizedID; len(paddedID) <= maxAliasLength; paddedID = "0" + paddedID {
		notations = append(notations, paddedID)
	}
	for end := len(normalizedID) - 1; end > 0 && normalizedID[end] == '0'; end-- {
		for _, format := range []string{"%sE%d", "%se%d", "%sE%02d", "%se%02d"} {
			notations = append(notations, fmt.Sprintf(format, normalizedID[:end], len(normalizedID)-end))
		}
	}
	return notations
}

// listLossyNotations returns the IDs that convert to or from a decimal or 16-digit id. They are also its neighbors in a sequence.
func listLossyNotations(id string) (notations []string) {
	if decimalIDPattern.MatchString(id) {
		for paddedID := strings.TrimRight(id, "0"); len(paddedID) <= maxAliasLength; paddedID += "0" {
			notations = append(notations, paddedID)
		}
	} else if roundedIDPattern.MatchString(id) {
		value, _ := strconv.ParseInt(id, 10, 64) // 16 digits always fit.
		// One spreadsheet truncates the digit, and another rounds it.
		canConvert := func(source, result int64) bool { return result == source/10*10 || result == (source+5)/10*10 }
		for other := value - 9; other <= value+9; other++ {
			if canConvert(value, other) || canConvert(other, value) {
				notations = append(notations, strconv.FormatInt(other, 10))
			}
		}
	}
	return notations
}

// assignAliases completes a valid row. It compares the rows of the input, because no lookup sees a concurrent submission.
func (r *csvReader) assignAliases(row *Row) {
	isOwnID := func(alias string) bool { return alias == row.ClaimID }
	row.lossyAliases = slices.DeleteFunc(listLossyNotations(row.ClaimID), isOwnID)
	normalizedID := normalizeID(row.ClaimID)
	if normalizedID == "" {
		return
	}
	row.aliases = slices.DeleteFunc(listNotations(normalizedID), isOwnID)
	if firstID, isRepeated := r.firstIDs[normalizedID]; !isRepeated {
		r.firstIDs[strings.Clone(normalizedID)] = strings.Clone(row.ClaimID)
	} else if firstID != row.ClaimID {
		row.Claim, row.Err = nil, newAliasError("an earlier row has the ID "+firstID, firstID)
	}
}

func newAliasError(finding, alias string) error {
	return aliasError{fmt.Errorf("%s, and a spreadsheet takes both IDs for the same value; "+
		"if it is this claim, write %s%s in the row, and otherwise submit the claim as JSON", finding, textIDPrefix, alias)}
}

// checkAliases returns an aliasError if the ID of row is new and one of its aliases exists.
// It compares the content only for a lossy alias, because the row may have been edited too.
func (p *poster) checkAliases(ctx context.Context, row *Row) error {
	for index, alias := range slices.Concat(row.aliases, row.lossyAliases) {
		result, err := p.findResult(ctx, alias)
		if row.hasTextID && errors.Is(err, client.ErrForbidden) {
			return nil
		}
		if err != nil {
			return err
		}
		if result == nil || index >= len(row.aliases) && !hasContent(&result.Decision, row.Claim) {
			continue
		}
		if own, err := p.findResult(ctx, row.ClaimID); err != nil || own != nil {
			return err
		}
		return newAliasError("claim "+alias+" exists", alias)
	}
	return nil
}

// hasContent reports whether the claim of decided differs from subject only in its ID and its attempt.
func hasContent(decided *claim.Decision, subject *claim.Claim) bool {
	facts := subject.GetFacts()
	facts.ID, facts.Attempt = decided.ClaimID, decided.Attempt
	return facts.ComputeDigest() == decided.ClaimDigest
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
		err = aliasError{fmt.Errorf("this ID needs a search for its other spellings: %w; use a token that can read, or take the ID from its source system and write %q before it", err, textIDPrefix)}
	}
	return result, p.attributeFailure(ctx, err)
}
