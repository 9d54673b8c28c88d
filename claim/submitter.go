package claim

import (
	"fmt"
	"regexp"
)

// Submitter identifies who submitted a claim or a resolution.
type Submitter struct {
	// ClientKey is the Ed25519 public key that signed the submission.
	ClientKey []byte `json:"client_key"`
	// TokenName is the gateway token of the request, as the holder of ClientKey states it.
	TokenName string `json:"token_name,omitzero"`
}

var tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// ValidateTokenName returns a *FieldError unless name can be the TokenName of a record.
func ValidateTokenName(name string) error {
	if !tokenNamePattern.MatchString(name) {
		return &FieldError{"token_name", fmt.Sprintf("must be 1 to 64 characters from A-Z a-z 0-9 . _ @ -, the first a letter or digit, got %.70q", name)}
	}
	return nil
}
