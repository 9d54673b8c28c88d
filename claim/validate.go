package claim

import (
	"cmp"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// Validate returns ErrTooLarge or a *FieldError if c is not a valid claim.
func (c *Claim) Validate() error {
	if err := c.Terms.Validate(); err != nil {
		return err
	}
	if len(c.Narrative) > MaxBytes {
		return ErrTooLarge
	}
	if !utf8.ValidString(c.Narrative) {
		return &FieldError{"narrative", "is not valid UTF-8"}
	}
	// A byte encodes to at most 6 bytes and the fixed terms to less than 1 KiB, so a
	// short narrative needs no trial encoding.
	if 6*len(c.Narrative)+len(c.DeclaredFacts)+1024 > MaxBytes && len(c.Encode()) > c.computeMaxBytes() {
		return ErrTooLarge
	}
	return nil
}

// Validate returns a *FieldError for the first invalid field of t.
func (t *Terms) Validate() error {
	err := cmp.Or(
		ValidateID(t.ID),
		validateRange("attempt", int64(t.Attempt), 1, MaxAttempt),
		validateDate("loss_date", t.LossDate),
		validateRange("claimed_cents", t.ClaimedCents, 0, MaxCents),
		validateCoverageType(t.Coverage.Type),
		validateRange("coverage.limit_cents", t.Coverage.LimitCents, 0, MaxCents),
		validateRange("coverage.deductible_cents", t.Coverage.DeductibleCents, 0, MaxCents),
		validateDate("coverage.effective_from", t.Coverage.EffectiveFrom),
		validateDate("coverage.effective_to", t.Coverage.EffectiveTo),
		t.DeclaredFacts.validateEncoding(),
	)
	if err == nil && t.Coverage.EffectiveTo < t.Coverage.EffectiveFrom {
		return &FieldError{"coverage.effective_to", "precedes coverage.effective_from"}
	}
	return err
}

// ValidateID returns a *FieldError unless id has 1 to MaxIDLength characters of
// A-Z a-z 0-9 . _ - and at most one ~, and starts with a letter or digit. With its suffix from the ~ on,
// it may have MaxAmendmentIDLength characters.
func ValidateID(id string) error {
	if id == "" || len(GetOriginalID(id)) > MaxIDLength || len(id) > MaxAmendmentIDLength {
		return &FieldError{"claim_id", fmt.Sprintf("must have 1 to %d characters, or up to %d with the suffix of an amendment, has %d", MaxIDLength, MaxAmendmentIDLength, len(id))}
	}
	for index, character := range id {
		switch {
		case 'a' <= character && character <= 'z', 'A' <= character && character <= 'Z', '0' <= character && character <= '9':
		case index == 0:
			return &FieldError{"claim_id", "must start with an ASCII letter or digit"}
		case !strings.ContainsRune("._-~", character):
			return &FieldError{"claim_id", fmt.Sprintf("contains %+q; allowed characters are A-Z a-z 0-9 . _ - and one ~", character)}
		}
	}
	if strings.Count(id, "~") > 1 {
		return &FieldError{"claim_id", "must contain at most one ~"}
	}
	return nil
}

// GetOriginalID returns the part of id before any ~, which identifies its history.
func GetOriginalID(id string) string {
	originalID, _, _ := strings.Cut(id, "~")
	return originalID
}

func validateRange(field string, value, minimum, maximum int64) error {
	if value < minimum || value > maximum {
		return &FieldError{field, fmt.Sprintf("must be between %d and %d", minimum, maximum)}
	}
	return nil
}

func validateDate(field, value string) error {
	if date, err := time.Parse(time.DateOnly, value); err != nil || date.Year() < 1900 {
		return &FieldError{field, "must be a calendar date in the format YYYY-MM-DD, in 1900 or later"}
	}
	return nil
}

func validateCoverageType(value string) error {
	if value == "" || len(value) > MaxCoverageTypeLength || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
		return &FieldError{"coverage.type", fmt.Sprintf("must be 1 to %d bytes of UTF-8 without control characters", MaxCoverageTypeLength)}
	}
	return nil
}
