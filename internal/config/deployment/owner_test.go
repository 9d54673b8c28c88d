package deployment

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheOwnerChangesTheTokens(t *testing.T) {
	store := TokenStore{t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(store.directory, TokenFileName), []byte("0123456789abcdef"), secretFileMode))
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
