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
)

const (
	// DefaultTokenName is the name of the token in the file TokenFileName, which has every scope.
	DefaultTokenName = "default"

	// tokenDirectoryName holds one file for each named token. The file's name is the SHA-256 of the
	// secret, so the directory holds no secret, a lookup is one read, and no change needs a lock.
	tokenDirectoryName = "tokens"
	// minTokenLength refuses an edited token that is short enough to guess.
	minTokenLength = 16
)

var (
	allScopes = []Scope{ScopeRead, ScopeSubmit, ScopeResolve, ScopeAudit}

	// ErrUnknownToken means that a gateway has no token with the given secret or name.
	ErrUnknownToken = errors.New("the gateway has no such token")
)

// Token describes a bearer token of a gateway. During a rotation, several tokens share a name.
type Token struct {
	Name    string    `json:"name"`
	Scopes  []Scope   `json:"scopes"`
	Created time.Time `json:"created,omitzero"`

	path string
}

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

func (s TokenStore) getTokenPath(secret string) string {
	return filepath.Join(s.directory, tokenDirectoryName, fmt.Sprintf("%x.json", sha256.Sum256([]byte(secret))))
}

// FindToken returns the token that has secret, or ErrUnknownToken. It compares only digests, so its
// duration reveals nothing about a secret.
func (s TokenStore) FindToken(secret string) (Token, error) {
	token, err := readToken(s.getTokenPath(secret))
	if !errors.Is(err, fs.ErrNotExist) {
		return token, err
	}
	defaultSecret, err := s.readDefaultSecret()
	if err != nil {
		return Token{}, err
	}
	if sha256.Sum256([]byte(secret)) != sha256.Sum256([]byte(defaultSecret)) {
		return Token{}, ErrUnknownToken
	}
	return Token{Name: DefaultTokenName, Scopes: allScopes}, nil
}

func readToken(path string) (Token, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return Token{}, err
	}
	token := Token{path: path}
	if err := json.Unmarshal(textdecoding.DecodeBytes(content), &token); err != nil {
		return Token{}, fmt.Errorf("token file %s: %w", path, err)
	}
	return token, nil
}

// ListTokens returns the default token, and then the others by name and creation time.
func (s TokenStore) ListTokens() ([]Token, error) {
	entries, err := os.ReadDir(filepath.Join(s.directory, tokenDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	tokens := []Token{{Name: DefaultTokenName, Scopes: allScopes}}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		token, err := readToken(filepath.Join(s.directory, tokenDirectoryName, entry.Name()))
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, token)
	}
	slices.SortFunc(tokens[1:], func(a, b Token) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.Created.Compare(b.Created)) })
	return tokens, nil
}

func (s TokenStore) listTokensByName(name string) ([]Token, error) {
	tokens, err := s.ListTokens()
	return slices.DeleteFunc(tokens, func(token Token) bool { return token.Name != name }), err
}

// AddToken creates a token and returns its secret, which is not stored. isRotation must be set
// exactly if name is in use. The earlier tokens of that name then stay valid until they are revoked.
func (s TokenStore) AddToken(name string, scopes []Scope, isRotation bool) (secret string, err error) {
	if err := validateToken(name, scopes); err != nil {
		return "", err
	}
	switch existing, err := s.listTokensByName(name); {
	case err != nil:
		return "", err
	case len(existing) > 0 && !isRotation:
		return "", fmt.Errorf("token %q exists; pass --rotate to add a second secret with that name", name)
	case len(existing) == 0 && isRotation:
		return "", fmt.Errorf("rotate token %q: %w", name, ErrUnknownToken)
	}
	content, err := json.Marshal(Token{Name: name, Scopes: scopes, Created: time.Now().UTC()})
	if err != nil {
		return "", err
	}
	secret = rand.Text()
	path := s.getTokenPath(secret)
	if err := os.MkdirAll(filepath.Dir(path), privateDirectoryMode); err != nil {
		return "", err
	}
	if err := renameio.WriteFile(path, append(content, '\n'), secretFileMode); err != nil {
		return "", err
	}
	return secret, errors.Join(syncDirectory(filepath.Dir(path)), syncDirectory(s.directory))
}

func validateToken(name string, scopes []Scope) error {
	if err := claim.ValidateTokenName(name); err != nil {
		return err
	}
	switch {
	case name == DefaultTokenName:
		return fmt.Errorf("token name %q is reserved for the token in the file named %s", name, TokenFileName)
	case len(scopes) == 0:
		return fmt.Errorf("token %q needs at least one scope of %q", name, allScopes)
	}
	for _, scope := range scopes {
		if !slices.Contains(allScopes, scope) {
			return fmt.Errorf("scope %q is not one of %q", scope, allScopes)
		}
	}
	return nil
}

// RevokeTokens revokes the tokens that have name, except the newest one if keepsNewest is set, and
// returns their number. A gateway always has a default token, so that one gets a new secret.
func (s TokenStore) RevokeTokens(name string, keepsNewest bool) (revokedCount int, err error) {
	tokens, err := s.listTokensByName(name)
	if err != nil {
		return 0, err
	}
	if len(tokens) == 0 {
		return 0, fmt.Errorf("revoke token %q: %w", name, ErrUnknownToken)
	}
	if keepsNewest {
		tokens = tokens[:len(tokens)-1]
	}
	for index, token := range tokens {
		if err := s.revokeToken(token); err != nil {
			return index, err
		}
	}
	return len(tokens), nil
}

func (s TokenStore) revokeToken(token Token) error {
	if token.Name == DefaultTokenName {
		err := renameio.WriteFile(filepath.Join(s.directory, TokenFileName), []byte(rand.Text()+"\n"), secretFileMode)
		return cmp.Or(err, syncDirectory(s.directory))
	}
	return cmp.Or(os.Remove(token.path), syncDirectory(filepath.Dir(token.path)))
}
