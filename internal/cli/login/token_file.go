package login

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/renameio/v2"

	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/protocol/textdecoding"
)

// refreshRetryInterval keeps an outage of the provider from delaying every request.
const refreshRetryInterval = 10 * time.Second

// ErrNoToken means that a file or a variable is empty, or has characters that no token has.
var ErrNoToken = errors.New("no bearer token: pass --token-file with the file named token in the gateway's directory, or set QUORATE_TOKEN to its content")

// credential is the content of a token file. A file with a bare token has only Token.
type credential struct {
	Token        string    `json:"token"`
	RefreshToken string    `json:"refresh_token,omitempty"`
	RefreshTime  time.Time `json:"refresh_time"`
	Expiry       time.Time `json:"expiry"`
}

// ParseToken returns the token in content, which may have a byte order mark and surrounding whitespace.
func ParseToken(content []byte) (string, error) {
	token := strings.TrimSpace(string(textdecoding.DecodeBytes(content)))
	if token == "" || strings.ContainsFunc(token, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return "", ErrNoToken
	}
	return token, nil
}

func readCredential(path string) (stored credential, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return credential{}, err
	}
	if bytes.HasPrefix(content, []byte("{")) && json.Unmarshal(content, &stored) == nil && stored.Token != "" {
		return stored, nil
	}
	token, err := ParseToken(content)
	return credential{Token: token}, err
}

// CheckReplaceable returns an error if path holds anything but a session. A static token may have no other copy.
func CheckReplaceable(path string) error {
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() && info.Size() == 0 {
		return nil //nolint:nilerr // SaveSession reports every cause but a missing file.
	}
	if stored, err := readCredential(path); err != nil || stored.Expiry.IsZero() {
		return fmt.Errorf("%s exists and was not written by quorate login; choose another file", path)
	}
	return nil
}

// SaveSession replaces the file at path, which only its owner can then read.
func SaveSession(path string, session *api.Session) error {
	now := time.Now().UTC()
	content, err := json.Marshal(credential{
		Token: session.Token, RefreshToken: session.RefreshToken,
		RefreshTime: now.Add(time.Duration(session.RefreshInSeconds) * time.Second), Expiry: now.Add(time.Duration(session.ExpiresInSeconds) * time.Second),
	})
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o600, renameio.WithStaticPermissions(0o600))
}

// TokenFile supplies the current token of a file. It follows a token that another program replaces, and renews a session.
type TokenFile struct {
	path          string
	isRegularFile bool
	gateway       *api.Client

	mutex     sync.Mutex
	current   credential
	retryTime time.Time
}

// OpenTokenFile reads the file at path. gateway renews sessions, and must not call GetToken.
func OpenTokenFile(path string, gateway *api.Client) (*TokenFile, error) {
	stored, err := readCredential(path)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(path)
	return &TokenFile{path: path, isRegularFile: err == nil && info.Mode().IsRegular(), gateway: gateway, current: stored}, nil
}

// GetToken is the value of api.Client.GetToken.
func (f *TokenFile) GetToken(ctx context.Context) (string, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isRegularFile {
		return f.current.Token, nil // A pipe can be read only once.
	}
	f.reloadCredential()
	if now := time.Now(); f.isRefreshDue() && (now.After(f.retryTime) || now.After(f.current.Expiry)) {
		if err := f.refreshSession(ctx); err != nil && time.Now().After(f.current.Expiry) {
			return "", fmt.Errorf("renew the session in %s, or else repeat quorate login: %w", f.path, err)
		} else if err != nil {
			f.retryTime = time.Now().Add(refreshRetryInterval)
		}
	}
	return f.current.Token, nil
}

// reloadCredential keeps the previous token while another program rewrites the file.
func (f *TokenFile) reloadCredential() {
	if stored, err := readCredential(f.path); err == nil {
		f.current = stored
	}
}

func (f *TokenFile) isRefreshDue() bool {
	return f.current.RefreshToken != "" && time.Now().After(f.current.RefreshTime)
}

// refreshSession locks the file, because a provider may end a session whose refresh token two processes redeem.
func (f *TokenFile) refreshSession(ctx context.Context) error {
	locked, err := os.Open(f.path)
	if err != nil {
		return err
	}
	defer locked.Close()
	if err := syscall.Flock(int(locked.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if f.reloadCredential(); !f.isRefreshDue() {
		return nil
	}
	session, err := f.gateway.RedeemGrant(ctx, api.SignInGrant{RefreshToken: f.current.RefreshToken})
	if err != nil {
		return err
	}
	defer f.reloadCredential()
	return SaveSession(f.path, session)
}
