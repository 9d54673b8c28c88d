package submission

import (
	"context"
	"strings"

	"github.com/lorvane/quorate/claim"
)

type (
	tokenNameKey struct{}
	authorityKey struct{}
)

// WithTokenName attaches tokenName to the submissions of ctx.
func WithTokenName(ctx context.Context, tokenName string) context.Context {
	return context.WithValue(ctx, tokenNameKey{}, tokenName)
}

// WithAuthority attaches authority to the submissions of ctx.
func WithAuthority(ctx context.Context, authority claim.Authority) context.Context {
	return context.WithValue(ctx, authorityKey{}, authority)
}

// GetAuthority returns the argument of WithAuthority, or the zero value.
func GetAuthority(ctx context.Context) claim.Authority {
	authority, _ := ctx.Value(authorityKey{}).(claim.Authority)
	return authority
}

// setToken gives s, whose content is set, the token name, the authorization and the authority of ctx.
func (s *submission) setToken(ctx context.Context) error {
	tokenName, _ := ctx.Value(tokenNameKey{}).(string)
	if err := claim.ValidateTokenName(tokenName); tokenName != "" && err != nil {
		return err
	}
	s.authorization, _ = ctx.Value(authorizationKey{}).(*authorization)
	// A resolution without a claim sets no terms, so it also succeeds under rules version 2.
	authority := GetAuthority(ctx)
	authority.FixedTerms = authority.FixedTerms && s.encoded != nil
	s.tokenName = claim.FormatToken(tokenName, authority)
	_, _, err := claim.ParseToken(s.tokenName)
	return err
}

// emptyAuthority is a suffix of a token that rules version 2 refuses, and that has no effect under later versions.
const emptyAuthority = " {}"

// getSignedToken keeps a new retry or amendment from a committee without holds, where it could undo a denial or lower a total.
func (s *submission) getSignedToken() string {
	if s.resolution != nil || s.key.isFirstOfHistory() || s.isAttemptTaken || strings.Contains(s.tokenName, " ") {
		return s.tokenName
	}
	return s.tokenName + emptyAuthority
}
