package deployment

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/renameio/v2"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// Scope names a group of gateway routes that a token may call.
type Scope string

// The values of Scope.
const (
	ScopeRead    Scope = "read"
	ScopeSubmit  Scope = "submit"
	ScopeResolve Scope = "resolve"
	ScopeAudit   Scope = "audit"
	ScopeReview  Scope = "review"
)

const (
	// DefaultTokenName is the name of the token in the file TokenFileName, which has every scope.
	DefaultTokenName = "default"
	// ProviderNamePrefix starts the name of each user of an identity provider, so that none shares a name with a static token.
	ProviderNamePrefix = "oidc."

	// tokenDirectoryName holds one file for each named token. The file's name is the SHA-256 of the
	// secret, so the directory holds no secret, a lookup is one read, and no change needs a lock.
	tokenDirectoryName = "tokens"
	tokenExtension     = ".json"
	// tombstoneExtension replaces tokenExtension once the token is revoked.
	tombstoneExtension = ".revoked"
	// minTokenLength refuses an edited token that is short enough to guess.
	minTokenLength = 16
)

var (
	allScopes = []Scope{ScopeRead, ScopeSubmit, ScopeResolve, ScopeAudit, ScopeReview}
	// getEffectiveUserID is replaced in tests, which may lack the privilege to change an owner.
	getEffectiveUserID = os.Geteuid

	// ErrUnknownToken means that a gateway has no token with the given secret or name.
	ErrUnknownToken = errors.New("the gateway has no such token")
	// ErrRevokedToken means that the secret was revoked, on this gateway or on another.
	ErrRevokedToken = errors.New("the token is revoked")
	// ErrExpiredToken means that the token's expiry has passed.
	ErrExpiredToken = errors.New("the token has expired")
)

// Token describes a bearer token of a gateway. During a rotation, several tokens share a name.
type Token struct {
	Name    string    `json:"name"`
	Scopes  []Scope   `json:"scopes"`
	Created time.Time `json:"created,omitzero"`
	// Expires, unless zero, is the time from which the token is refused.
	Expires time.Time `json:"expires,omitzero"`
	// MaxPayoutCents, unless nil, bounds every total that the token can bring about.
	MaxPayoutCents *int64 `json:"max_payout_cents,omitzero"`
	// Digest is the SHA-256 of the secret.
	Digest claim.Digest `json:"-"`
}

// tokenFile is the stored form of a Token.
type tokenFile struct {
	Token
	// RestrictedScopes replaces Scopes if the token has an expiry or a payout limit. A gateway of an
	// earlier release ignores both, and so must find no scope.
	RestrictedScopes []Scope `json:"restricted_scopes,omitzero"`
}

// GetAuthority returns the restrictions that the committee enforces on the token's requests.
func (t Token) GetAuthority() claim.Authority {
	return claim.Authority{MaxPayoutCents: t.MaxPayoutCents, FixedTerms: !slices.Contains(t.Scopes, ScopeSubmit)}
}

func (t Token) isExpired() bool { return !t.Expires.IsZero() && !time.Now().Before(t.Expires) }

// TokenStore reads and changes the tokens of a gateway directory. It caches nothing, so a change by
// another process applies to the next request of a running gateway.
type TokenStore struct{ directory string }

// OpenTokenStore returns the token store of gatewayDirectory.
func OpenTokenStore(gatewayDirectory string) (TokenStore, error) {
	store := TokenStore{gatewayDirectory}
	if _, err := store.readDefaultSecret(); err != nil {
		return TokenStore{}, fmt.Errorf("load gateway directory %s: %w", gatewayDirectory, err)
	}
	return store, nil
}

func (s TokenStore) readDefaultSecret() (string, error) {
	path := filepath.Join(s.directory, TokenFileName)
	content, err := ReadSecret(path)
	if err != nil {
		return "", err
	}
	secret := bytes.TrimSpace(textdecoding.DecodeBytes(content))
	if len(secret) < minTokenLength {
		return "", fmt.Errorf("%s holds a token of %d bytes; the minimum is %d", path, len(secret), minTokenLength)
	}
	return string(secret), nil
}

// checkOwner must precede a change. The gateway runs as the owner of its secrets, and could not read
// the files that another user creates.
func (s TokenStore) checkOwner() error {
	info, err := os.Stat(filepath.Join(s.directory, TokenFileName))
	if err != nil {
		return err
	}
	if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); ownerID != getEffectiveUserID() {
		return fmt.Errorf("the tokens of %s belong to user %d, whose gateway could not read the files of user %d; repeat the command with sudo -u '#%[2]d'",
			s.directory, ownerID, getEffectiveUserID())
	}
	return nil
}

func (s TokenStore) readDefaultToken() (Token, error) {
	secret, err := s.readDefaultSecret()
	return Token{Name: DefaultTokenName, Scopes: allScopes, Digest: sha256.Sum256([]byte(secret))}, err
}

func (s TokenStore) getTokenPath(digest claim.Digest, extension string) string {
	return filepath.Join(s.directory, tokenDirectoryName, digest.String()+extension)
}

// FindToken returns the token that has secret, or ErrUnknownToken, ErrRevokedToken or ErrExpiredToken.
// It compares only digests, so its duration reveals nothing about a secret.
func (s TokenStore) FindToken(secret string) (Token, error) {
	digest := claim.Digest(sha256.Sum256([]byte(secret)))
	if err := s.checkTombstone(digest); err != nil {
		return Token{}, err
	}
	token, err := s.readToken(digest, tokenExtension)
	if errors.Is(err, fs.ErrNotExist) {
		token, err = s.readDefaultToken()
	}
	switch {
	case err != nil:
		return Token{}, err
	case token.Digest != digest:
		return Token{}, ErrUnknownToken
	case token.isExpired():
		return Token{}, fmt.Errorf("%w: its expiry was %s", ErrExpiredToken, token.Expires.Format(time.RFC3339))
	}
	return token, nil
}

func (s TokenStore) readToken(digest claim.Digest, extension string) (Token, error) {
	path := s.getTokenPath(digest, extension)
	content, err := os.ReadFile(path)
	if err != nil {
		return Token{}, err
	}
	var stored tokenFile
	if err := json.Unmarshal(textdecoding.DecodeBytes(content), &stored); err != nil {
		return Token{}, fmt.Errorf("token file %s: %w", path, err)
	}
	stored.Digest, stored.Scopes = digest, append(stored.Scopes, stored.RestrictedScopes...)
	return stored.Token, nil
}

// readTokens returns the readable files that have extension, and an error for each of the others.
func (s TokenStore) readTokens(extension string, isSkipped func(claim.Digest) bool) (tokens []Token, err error) {
	entries, err := os.ReadDir(filepath.Join(s.directory, tokenDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		var digest claim.Digest
		if stem, found := strings.CutSuffix(entry.Name(), extension); !found || digest.UnmarshalText([]byte(stem)) != nil || isSkipped(digest) {
			continue
		}
		// Another process may have revoked the token since the listing.
		if token, readErr := s.readToken(digest, extension); readErr == nil {
			tokens = append(tokens, token)
		} else if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return tokens, err
}

func (s TokenStore) writeToken(token Token, extension string) error {
	stored := tokenFile{Token: token}
	if !token.Expires.IsZero() || token.MaxPayoutCents != nil {
		stored.Scopes, stored.RestrictedScopes = nil, token.Scopes
	}
	content, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	path := s.getTokenPath(token.Digest, extension)
	if err := os.MkdirAll(filepath.Dir(path), privateDirectoryMode); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, append(content, '\n'), secretFileMode); err != nil {
		return err
	}
	return errors.Join(syncDirectory(filepath.Dir(path)), syncDirectory(s.directory))
}

// ListTokens returns the default token, and then the others that are not revoked, by name and creation time.
// If some files are damaged, it returns the readable tokens with the error.
func (s TokenStore) ListTokens() ([]Token, error) {
	defaultToken, defaultErr := s.readDefaultToken()
	named, err := s.readTokens(tokenExtension, func(digest claim.Digest) bool { return errors.Is(s.checkTombstone(digest), ErrRevokedToken) })
	if defaultErr != nil {
		return nil, defaultErr
	}
	tokens := append([]Token{defaultToken}, named...)
	slices.SortFunc(tokens[1:], func(a, b Token) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.Created.Compare(b.Created)) })
	return tokens, err
}

func (s TokenStore) listTokensByName(name string) ([]Token, error) {
	tokens, err := s.ListTokens()
	return slices.DeleteFunc(tokens, func(token Token) bool { return token.Name != name }), err
}

// AddToken stores token under a new secret and returns that secret, which is not stored. isRotation must
// be set exactly if the name is in use. The earlier tokens of that name then stay valid until they are revoked.
func (s TokenStore) AddToken(token Token, isRotation bool) (secret string, err error) {
	if err := cmp.Or(token.validateFields(), s.checkOwner()); err != nil {
		return "", err
	}
	switch existing, err := s.listTokensByName(token.Name); {
	case err != nil:
		return "", err
	case len(existing) > 0 && !isRotation:
		return "", fmt.Errorf("token %q exists; pass --rotate to add a second secret with that name", token.Name)
	case len(existing) == 0 && isRotation:
		return "", fmt.Errorf("rotate token %q: %w", token.Name, ErrUnknownToken)
	case isRotation:
		// A rotation that omits the limit or the expiry must not lift it.
		previous := existing[len(existing)-1]
		token.MaxPayoutCents = cmp.Or(token.MaxPayoutCents, previous.MaxPayoutCents)
		if token.Expires.IsZero() && !previous.Expires.IsZero() {
			token.Expires = time.Now().Add(previous.Expires.Sub(previous.Created)).UTC().Round(time.Second)
		}
	}
	secret = rand.Text()
	token.Created, token.Digest = time.Now().UTC(), sha256.Sum256([]byte(secret))
	return secret, s.writeToken(token, tokenExtension)
}

func (t Token) validateFields() error {
	if err := claim.ValidateTokenName(t.Name); err != nil {
		return err
	}
	switch {
	case t.Name == DefaultTokenName:
		return fmt.Errorf("token name %q is reserved for the token in the file named %s", t.Name, TokenFileName)
	case strings.HasPrefix(t.Name, ProviderNamePrefix):
		return fmt.Errorf("token name %q has the prefix %q, which is reserved for the users of an identity provider", t.Name, ProviderNamePrefix)
	case t.isExpired():
		return fmt.Errorf("the expiry %s of token %q is in the past", t.Expires.Format(time.RFC3339), t.Name)
	}
	return ValidateScopes(t.Scopes)
}

// ValidateScopes returns an error if scopes is empty or has an unknown element.
func ValidateScopes(scopes []Scope) error {
	if len(scopes) == 0 {
		return fmt.Errorf("a token needs at least one scope of %q", allScopes)
	}
	for _, scope := range scopes {
		if !slices.Contains(allScopes, scope) {
			return fmt.Errorf("scope %q is not one of %q", scope, allScopes)
		}
	}
	return nil
}
