package deployment

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/lorvane/quorate/claim"
)

// RevokeTokens revokes the tokens that have name, except the newest one if keepsNewest is set, and
// returns them. A gateway always has a default token, so that one gets a new secret. A damaged file
// causes an error, but only after the readable tokens are revoked.
func (s TokenStore) RevokeTokens(name string, keepsNewest bool) ([]Token, error) {
	if err := s.checkOwner(); err != nil {
		return nil, err
	}
	tokens, listErr := s.listTokensByName(name)
	if listErr != nil {
		listErr = fmt.Errorf("an unreadable token may also be named %q; restore or delete its file: %w", name, listErr)
	}
	if len(tokens) == 0 {
		return nil, fmt.Errorf("revoke token %q: %w", name, cmp.Or(listErr, ErrUnknownToken))
	}
	if keepsNewest {
		tokens = tokens[:len(tokens)-1]
	}
	for _, token := range tokens {
		if err := s.MarkRevoked(token); err != nil {
			return nil, err
		}
	}
	if name != DefaultTokenName || keepsNewest {
		return tokens, listErr
	}
	err := renameio.WriteFile(filepath.Join(s.directory, TokenFileName), []byte(rand.Text()+"\n"), secretFileMode)
	return tokens, cmp.Or(err, syncDirectory(s.directory), listErr)
}

// MarkRevoked replaces the file of token by a tombstone. The tombstone outranks a token file that is
// copied back, and lets the gateway submit the revocation again if the log loses it.
func (s TokenStore) MarkRevoked(token Token) error {
	if err := s.writeToken(token, tombstoneExtension); err != nil {
		return err
	}
	path := s.getTokenPath(token.Digest, tokenExtension)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}

// ListTombstones returns the revoked tokens. It does not read those for which isSkipped reports true.
func (s TokenStore) ListTombstones(isSkipped func(claim.Digest) bool) ([]Token, error) {
	return s.readTokens(tombstoneExtension, isSkipped)
}

// ListTombstonesByName returns every revoked token that has name, also if its revocation is not certified.
func (s TokenStore) ListTombstonesByName(name string) ([]Token, error) {
	tokens, err := s.ListTombstones(func(claim.Digest) bool { return false })
	return slices.DeleteFunc(tokens, func(token Token) bool { return token.Name != name }), err
}

// ApplyRevocations calls MarkRevoked for each token without a tombstone for which isRevoked reports true.
func (s TokenStore) ApplyRevocations(isRevoked func(claim.Digest) bool) error {
	tokens, err := s.readTokens(tokenExtension, func(digest claim.Digest) bool { return !isRevoked(digest) })
	if defaultToken, defaultErr := s.readDefaultToken(); defaultErr == nil && isRevoked(defaultToken.Digest) && s.checkTombstone(defaultToken.Digest) == nil {
		tokens = append(tokens, defaultToken)
	}
	for _, token := range tokens {
		err = errors.Join(err, s.MarkRevoked(token))
	}
	return err
}

// checkTombstone returns ErrRevokedToken if digest has a tombstone.
func (s TokenStore) checkTombstone(digest claim.Digest) error {
	_, err := os.Stat(s.getTokenPath(digest, tombstoneExtension))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, ErrRevokedToken)
}
