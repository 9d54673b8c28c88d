// Package claim defines the claim, the canonical form of a model's answer and
// the decision. It also holds the canonicalizer, which converts a model's raw
// reply to a canonical form.
package claim

import (
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	// MaxBytes is the maximum size of a claim's JSON encoding, without the member "attempt" of a retry.
	MaxBytes = 64 << 10
	// MaxRetryBytes is the maximum size with that member.
	MaxRetryBytes = MaxBytes + 14
	// MaxCents is the maximum of every amount. An amount multiplied by 10,000
	// basis points fits in an int64, and an amount is exact in a JSON double.
	MaxCents = 10_000_000_000_000
	// MaxIDLength is the maximum length of an original claim ID in bytes.
	MaxIDLength = 128
	// MaxAmendmentIDLength is that of an amendment's ID, so that every original can be amended.
	MaxAmendmentIDLength = 192
	// MaxAttempt is the maximum attempt number under any policy.
	MaxAttempt = 100
	// MaxCoverageTypeLength is the maximum length of Coverage.Type in bytes.
	MaxCoverageTypeLength = 64
)

// ErrTooLarge reports a claim whose JSON encoding exceeds MaxBytes.
var ErrTooLarge = fmt.Errorf("claim exceeds the limit of %d bytes", MaxBytes)

// FieldError reports an invalid field. Field is the dotted JSON name, or
// "claim" if the error concerns the whole document.
type FieldError struct{ Field, Problem string }

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem }

// Coverage is the insurance coverage that a claim is made under. Both dates are inclusive.
type Coverage struct {
	Type            string `json:"type"`
	LimitCents      int64  `json:"limit_cents"`
	DeductibleCents int64  `json:"deductible_cents"`
	EffectiveFrom   string `json:"effective_from"`
	EffectiveTo     string `json:"effective_to"`
}

// Terms holds the structured fields of a claim. Dates have the format YYYY-MM-DD.
type Terms struct {
	ID            string        `json:"claim_id"`
	Attempt       int           `json:"attempt"`
	LossDate      string        `json:"loss_date"`
	ClaimedCents  int64         `json:"claimed_cents"`
	Coverage      Coverage      `json:"coverage"`
	DeclaredFacts DeclaredFacts `json:"facts,omitzero"`
}

// Claim is one attempt at one claim ID, as a client submits it.
type Claim struct {
	Terms
	Narrative string `json:"narrative"`
	// History is not part of a submission. The ledger sets it on the claim that a model answers.
	History HistoryContext `json:"-"`
}

// claimDocument is the JSON form of a Claim. Its pointers distinguish an
// absent or null field from a zero value.
type claimDocument struct {
	ID           *string           `json:"claim_id"`
	Attempt      *int              `json:"attempt,omitzero"`
	LossDate     *string           `json:"loss_date"`
	ClaimedCents *int64            `json:"claimed_cents"`
	Coverage     *coverageDocument `json:"coverage"`
	Facts        jsontext.Value    `json:"facts,omitzero"`
	Narrative    *string           `json:"narrative"`
}

type coverageDocument struct {
	Type            *string `json:"type"`
	LimitCents      *int64  `json:"limit_cents"`
	DeductibleCents *int64  `json:"deductible_cents"`
	EffectiveFrom   *string `json:"effective_from"`
	EffectiveTo     *string `json:"effective_to"`
}

// newDocument returns a document whose pointers alias the fields of c.
func newDocument(c *Claim) claimDocument {
	return claimDocument{
		ID: &c.ID, Attempt: &c.Attempt, LossDate: &c.LossDate, ClaimedCents: &c.ClaimedCents, Narrative: &c.Narrative,
		Coverage: &coverageDocument{
			Type: &c.Coverage.Type, LimitCents: &c.Coverage.LimitCents, DeductibleCents: &c.Coverage.DeductibleCents,
			EffectiveFrom: &c.Coverage.EffectiveFrom, EffectiveTo: &c.Coverage.EffectiveTo,
		},
	}
}

// Parse decodes and validates a claim. It rejects duplicate, unknown and
// case-variant keys. The error is ErrTooLarge or a *FieldError.
func Parse(data []byte) (*Claim, error) {
	if len(data) > MaxRetryBytes {
		return nil, ErrTooLarge
	}
	c, err := decodeClaim(data)
	if len(data) > MaxBytes && (err != nil || len(data) > c.computeMaxBytes()) {
		return nil, ErrTooLarge
	}
	return c, err
}

// computeMaxBytes returns the limit of the encoding, which lets every claim be retried unchanged.
func (c *Claim) computeMaxBytes() int {
	if c.Attempt == 1 {
		return MaxBytes
	}
	return MaxBytes + len(fmt.Sprintf(`"attempt":%d,`, c.Attempt))
}

func decodeClaim(data []byte) (*Claim, error) {
	var document claimDocument
	if err := json.Unmarshal(data, &document, json.RejectUnknownMembers(true)); err != nil {
		return nil, convertDecodeError(err)
	}
	var missing string
	c := &Claim{Terms: Terms{Attempt: 1}}
	c.ID = getRequired(document.ID, "claim_id", &missing)
	if document.Attempt != nil {
		c.Attempt = *document.Attempt
	}
	c.LossDate = getRequired(document.LossDate, "loss_date", &missing)
	c.ClaimedCents = getRequired(document.ClaimedCents, "claimed_cents", &missing)
	coverage := getRequired(document.Coverage, "coverage", &missing)
	c.Coverage = Coverage{
		Type:            getRequired(coverage.Type, "coverage.type", &missing),
		LimitCents:      getRequired(coverage.LimitCents, "coverage.limit_cents", &missing),
		DeductibleCents: getRequired(coverage.DeductibleCents, "coverage.deductible_cents", &missing),
		EffectiveFrom:   getRequired(coverage.EffectiveFrom, "coverage.effective_from", &missing),
		EffectiveTo:     getRequired(coverage.EffectiveTo, "coverage.effective_to", &missing),
	}
	c.Narrative = getRequired(document.Narrative, "narrative", &missing)
	if missing != "" {
		return nil, &FieldError{missing, "is required"}
	}
	if document.Facts != nil {
		var err error
		if c.DeclaredFacts, err = ParseDeclaredFacts(document.Facts); err != nil {
			return nil, err
		}
	}
	// The decoder has validated the narrative's UTF-8, and Encode is never
	// longer than data, so only the terms remain to be validated.
	if err := c.Terms.Validate(); err != nil {
		return nil, err
	}
	return c, nil
}

// getRequired dereferences value. If value is nil, it stores field in
// firstMissing unless an earlier field is already stored there.
func getRequired[T any](value *T, field string, firstMissing *string) T {
	if value != nil {
		return *value
	}
	if *firstMissing == "" {
		*firstMissing = field
	}
	var zero T
	return zero
}

// Encode returns the shortest JSON encoding of c: it omits the default attempt
// and escapes minimally. Parse accepts the result whenever Validate returns nil.
func (c *Claim) Encode() []byte {
	document := newDocument(c)
	if c.Attempt == 1 {
		document.Attempt = nil
	}
	if c.DeclaredFacts != "" {
		document.Facts = jsontext.Value(c.DeclaredFacts)
	}
	data, err := json.Marshal(&document, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(errors.Join(errors.New("claim: DeclaredFacts is not valid JSON"), err))
	}
	return data
}

// WithDefaultAttempt returns c, or a copy with attempt 1 if Attempt is unset.
func (c *Claim) WithDefaultAttempt() *Claim {
	if c.Attempt != 0 {
		return c
	}
	first := *c
	first.Attempt = 1
	return &first
}
