package deployment

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func newTokenStore(t *testing.T) TokenStore {
	store := TokenStore{t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(store.directory, TokenFileName), []byte("0123456789abcdef"), secretFileMode))
	return store
}

func TestDamagedTokenFilePreventsNoOtherRevocation(t *testing.T) {
	store := newTokenStore(t)
	secret, err := store.AddToken(Token{Name: "leaked", Scopes: allScopes}, false)
	require.NoError(t, err)
	damagedPath := store.getTokenPath(claim.Digest{1}, tokenExtension)
	require.NoError(t, os.WriteFile(damagedPath, nil, secretFileMode))
	_, err = store.RevokeTokens("leaked", false)
	require.ErrorContains(t, err, damagedPath, "the damaged file may have the same name")
	_, err = store.FindToken(secret)
	require.ErrorIs(t, err, ErrRevokedToken)
}

func TestRotationKeepsTheLifetimeOfAToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTokenStore(t)
		_, err := store.AddToken(Token{Name: "ada", Scopes: allScopes, Expires: time.Now().Add(time.Hour)}, false)
		require.NoError(t, err)
		time.Sleep(2 * time.Hour)
		secret, err := store.AddToken(Token{Name: "ada", Scopes: allScopes}, true)
		require.NoError(t, err)
		token, err := store.FindToken(secret)
		require.NoError(t, err)
		require.Equal(t, time.Hour, time.Until(token.Expires))
	})
}

func TestOnlyTheOwnerChangesTheTokens(t *testing.T) {
	store := newTokenStore(t)
	getEffectiveUserID = func() int { return os.Geteuid() + 1 }
	defer func() { getEffectiveUserID = os.Geteuid }()

	_, err := store.AddToken(Token{Name: "ada", Scopes: allScopes}, false)
	require.ErrorContains(t, err, "sudo -u")
	_, err = store.RevokeTokens(DefaultTokenName, false)
	require.ErrorContains(t, err, "sudo -u")
	require.NoDirExists(t, filepath.Join(store.directory, tokenDirectoryName))
	_, err = store.ListTokens()
	require.NoError(t, err)
}
