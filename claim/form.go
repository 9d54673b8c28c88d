package claim

import (
	"fmt"
	"slices"
)

// MaxReasonCodes is the maximum number of reason codes in a canonical form.
const MaxReasonCodes = 16

// Verdict is a model's or a committee's answer to a claim.
type Verdict uint8

// The numeric values are part of the wire format.
const (
	// NoVerdict marks an abstention or an abort.
	NoVerdict Verdict = iota
	Approve
	Deny
)

func (v Verdict) String() string {
	switch v {
	case NoVerdict:
		return ""
	case Approve:
		return "approve"
	case Deny:
		return "deny"
	default:
		return fmt.Sprintf("verdict(%d)", uint8(v))
	}
}

// MarshalText implements encoding.TextMarshaler.
func (v Verdict) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (v *Verdict) UnmarshalText(text []byte) error {
	for _, candidate := range [...]Verdict{NoVerdict, Approve, Deny} {
		if candidate.String() == string(text) {
			*v = candidate
			return nil
		}
	}
	return fmt.Errorf(`verdict must be "approve" or "deny", got %.32q`, text)
}

// Form is the canonical form of an answer: the only part of a model's reply
// that replicas compare. The zero value is an abstention.
type Form struct {
	Verdict     Verdict `json:"verdict,omitzero"`
	PayoutCents int64   `json:"payout_cents"`
	// ReasonCodes holds the material codes, sorted and without duplicates.
	ReasonCodes []string `json:"reason_codes,omitempty"`
}

// Equal reports whether f and other are identical, with no tolerance on the payout.
func (f Form) Equal(other Form) bool {
	return f.Verdict == other.Verdict && f.PayoutCents == other.PayoutCents && slices.Equal(f.ReasonCodes, other.ReasonCodes)
}
