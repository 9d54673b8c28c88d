package record

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lorvane/quorate/claim"
)

const (
	// MaxNoteBytes is the maximum length of a resolution's note.
	MaxNoteBytes       = 4096
	maxReasonCodeBytes = 64
)

// ResolutionAction is what a resolution does instead of giving an own answer, for which it is empty.
type ResolutionAction string

const (
	// AcceptDecision sets the total to that of the history's newest decision, which must be held.
	AcceptDecision ResolutionAction = "accept"
	// KeepTotal leaves the total unchanged.
	KeepTotal ResolutionAction = "keep"
)

// ResolutionRequest is a person's answer to a claim, as a client submits it.
type ResolutionRequest struct {
	// ClaimID is the ID of the history's newest record, which needs a person or is a verdict commit. To
	// overturn a commit or a resolution, it is an amendment ID that has not been used.
	ClaimID string `json:"claim_id"`
	// ExpectedSequence is the sequence of the history's newest record that the person has seen.
	ExpectedSequence uint64        `json:"expected_sequence"`
	Verdict          claim.Verdict `json:"verdict"`
	PayoutCents      int64         `json:"payout_cents"`
	ReasonCodes      []string      `json:"reason_codes"`
	Note             string        `json:"note,omitzero"`
	// Action, if set, replaces Verdict, PayoutCents and ReasonCodes.
	Action ResolutionAction `json:"action,omitzero"`
	// AllowDecrease is required for an own answer that lowers the total, and for any request that cancels a payout which awaits ballots.
	AllowDecrease bool `json:"allow_decrease,omitzero"`
}

// Validate returns a *claim.FieldError for the first invalid field. It does not run the checker.
func (r *ResolutionRequest) Validate() error {
	newError := func(field, format string, values ...any) error {
		return &claim.FieldError{Field: field, Problem: fmt.Sprintf(format, values...)}
	}
	isInvalidCode := func(code string) bool { return code == "" || len(code) > maxReasonCodeBytes || !utf8.ValidString(code) }
	switch {
	case r.ExpectedSequence == 0:
		return newError("expected_sequence", "is required and must be at least 1")
	case r.Action != "" && r.Action != AcceptDecision && r.Action != KeepTotal:
		return newError("action", "must be %q or %q, got %.32q", AcceptDecision, KeepTotal, r.Action)
	case r.Action != "" && (r.Verdict != claim.NoVerdict || r.PayoutCents != 0 || len(r.ReasonCodes) > 0):
		return newError("action", "cannot be combined with verdict, payout_cents or reason_codes")
	case r.Action == "" && r.Verdict != claim.Approve && r.Verdict != claim.Deny:
		return newError("verdict", `must be "approve" or "deny"`)
	case r.PayoutCents < 0 || r.PayoutCents > claim.MaxCents:
		return newError("payout_cents", "must be between 0 and %d, got %d", int64(claim.MaxCents), r.PayoutCents)
	case r.Action == "" && len(r.ReasonCodes) == 0 || len(r.ReasonCodes) > claim.MaxReasonCodes:
		return newError("reason_codes", "must have 1 to %d entries, got %d", claim.MaxReasonCodes, len(r.ReasonCodes))
	case slices.ContainsFunc(r.ReasonCodes, isInvalidCode):
		return newError("reason_codes", "each entry must be 1 to %d bytes of UTF-8", maxReasonCodeBytes)
	case len(r.Note) > MaxNoteBytes:
		return newError("note", "must have at most %d bytes, got %d", MaxNoteBytes, len(r.Note))
	case !utf8.ValidString(r.Note):
		return newError("note", "must be valid UTF-8")
	}
	return claim.ValidateID(r.ClaimID)
}

// Encode returns the JSON of the request.
func (r *ResolutionRequest) Encode() []byte {
	encoded, err := json.Marshal(r, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(err) // Strings and integers always encode.
	}
	return encoded
}

// GetForm returns the answer in canonical form, with its reason codes sorted and distinct.
func (r *ResolutionRequest) GetForm() claim.Form {
	return claim.Form{Verdict: r.Verdict, PayoutCents: r.PayoutCents, ReasonCodes: slices.Compact(slices.Sorted(slices.Values(r.ReasonCodes)))}
}

// Resolution records a person's answer to a claim. It changes no decision. Its verdict and payout
// state the total from this record on, and have passed the checker unless Action is KeepTotal.
type Resolution struct {
	ClaimID string `json:"claim_id"`
	// Sequence is the position in the history, which all of its records share.
	Sequence    uint64        `json:"sequence"`
	Verdict     claim.Verdict `json:"verdict"`
	PayoutCents int64         `json:"payout_cents"`
	ReasonCodes []string      `json:"reason_codes"`
	// Note is set only before rules version 5. A later record with a note has NoteDigest, so that the text can be erased.
	Note       string       `json:"note,omitzero"`
	NoteDigest claim.Digest `json:"note_digest,omitzero"`
	// Action is empty for an own answer. KeepTotal approves a positive total and denies a total of 0.
	Action ResolutionAction `json:"action,omitzero"`
	// Overturns marks a resolution of a new amendment ID, on which no vote was held.
	Overturns    bool         `json:"overturns,omitzero"`
	ClaimDigest  claim.Digest `json:"claim_digest"`
	PolicyDigest claim.Digest `json:"policy_digest"`
	// Simulated marks a resolution on a cluster of simulated models, which authorizes no payment.
	Simulated    bool            `json:"simulated,omitzero"`
	RulesVersion uint32          `json:"rules_version"`
	Terms        claim.Summary   `json:"terms"`
	Submitter    claim.Submitter `json:"submitter"`
}

// GetForm returns the person's answer.
func (r *Resolution) GetForm() claim.Form {
	return claim.Form{Verdict: r.Verdict, PayoutCents: r.PayoutCents, ReasonCodes: r.ReasonCodes}
}
