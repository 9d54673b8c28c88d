package gateway

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
)

func TestRevocationAppliesToTheNextOfManySharedTokenReads(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, deployment.TokenFileName), []byte(rand.Text()), 0o600))
	tokens, err := deployment.OpenTokenStore(directory)
	require.NoError(t, err)
	h := &handler{tokens: tokens, readTimeout: client.DefaultReadTimeout}
	h.tokenReads.MinInterval = minTokenReadInterval
	secret, err := tokens.AddToken(deployment.Token{Name: "intake", Scopes: []deployment.Scope{deployment.ScopeSubmit}}, false)
	require.NoError(t, err)
	var started, callers sync.WaitGroup
	revoked := make(chan struct{})
	for range 32 {
		started.Add(1)
		callers.Go(func() {
			_, err := h.findToken(secret, h.readTimeout)
			assert.NoError(t, err)
			for started.Done(); ; {
				select {
				case <-revoked:
					_, err := h.findToken(secret, h.readTimeout)
					assert.ErrorIs(t, err, deployment.ErrRevokedToken)
					return
				default:
					_, _ = h.findToken(secret, h.readTimeout)
				}
			}
		})
	}
	started.Wait()
	_, err = tokens.RevokeTokens("intake", false)
	close(revoked)
	callers.Wait()
	require.NoError(t, err)
}
