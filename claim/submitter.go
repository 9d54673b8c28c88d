package claim

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json"
)

// Submitter identifies who submitted a claim or a resolution.
type Submitter struct {
	// ClientKey is the Ed25519 public key that signed the submission.
	ClientKey []byte `json:"client_key"`
	// TokenName is the gateway token of the request, as the holder of ClientKey states it.
	TokenName string `json:"token_name,omitzero"`
	Authority
}

// Authority restricts the effect of a submission. The zero value restricts nothing. A committee
// enforces it from rules version 3, and refuses a restricted submission before that.
type Authority struct {
	// MaxPayoutCents, unless nil, bounds every total that the submission can set.
	MaxPayoutCents *int64 `json:"max_payout_cents,omitzero"`
	// FixedTerms requires a submitted claim to repeat the terms and facts of a claim in its history.
	FixedTerms bool `json:"fixed_terms,omitzero"`
}

// AllowsTotal reports whether a total of cents is within MaxPayoutCents.
func (a Authority) AllowsTotal(cents int64) bool {
	return a.MaxPayoutCents == nil || cents <= *a.MaxPayoutCents
}

// maxAuthorityBytes bounds the JSON encoding of an Authority.
const maxAuthorityBytes = 64

// FormatToken returns the token of a signed submission: tokenName, and then a space and the JSON of
// authority if that restricts anything. A committee that cannot enforce authority sees an invalid name.
func FormatToken(tokenName string, authority Authority) string {
	if authority == (Authority{}) {
		return tokenName
	}
	encoded, _ := json.Marshal(authority) // An integer and a boolean always encode.
	return tokenName + " " + string(encoded)
}

// ParseToken is the inverse of FormatToken. The error is a *FieldError.
func ParseToken(token string) (tokenName string, authority Authority, err error) {
	tokenName, encoded, hasAuthority := strings.Cut(token, " ")
	if hasAuthority {
		if authority, err = parseAuthority(encoded); err != nil {
			return "", Authority{}, err
		}
	}
	if tokenName != "" {
		err = ValidateTokenName(tokenName)
	}
	return tokenName, authority, err
}

func parseAuthority(encoded string) (authority Authority, err error) {
	if len(encoded) > maxAuthorityBytes || json.Unmarshal([]byte(encoded), &authority, json.RejectUnknownMembers(true)) != nil || !authority.AllowsTotal(0) {
		return Authority{}, &FieldError{"authority", "must be a JSON object in which max_payout_cents is not negative"}
	}
	return authority, nil
}

var tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// ValidateTokenName returns a *FieldError unless name can be the TokenName of a record.
func ValidateTokenName(name string) error {
	if !tokenNamePattern.MatchString(name) {
		return &FieldError{"token_name", fmt.Sprintf("must be 1 to 64 characters from A-Z a-z 0-9 . _ @ -, the first a letter or digit, got %.70q", name)}
	}
	return nil
}
