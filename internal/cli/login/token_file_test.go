package login

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
)

func TestTokenFileFollowsAReplacedToken(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("first\n"), 0o600))
	require.ErrorContains(t, CheckReplaceable(path), "was not written by quorate login")
	file, err := OpenTokenFile(path, nil)
	require.NoError(t, err)
	for _, step := range [][2]string{{"", "first"}, {"second", "second"}} {
		require.NoError(t, os.WriteFile(path, []byte(step[0]), 0o600))
		token, err := file.GetToken(t.Context())
		require.NoError(t, err)
		require.Equal(t, step[1], token)
	}
}

func TestConcurrentCommandsRenewASessionOnce(t *testing.T) {
	var requestCount atomic.Int32
	var isDown atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1); isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(writer, `{"token": "renewed", "refresh_token": "next", "expires_in_seconds": 3600, "refresh_in_seconds": 3540}`)
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "session")
	getToken := func() (string, error) {
		file, err := OpenTokenFile(path, api.NewClient(server.URL, ""))
		if err != nil {
			return "", err
		}
		return file.GetToken(t.Context())
	}
	isDown.Store(true)
	require.NoError(t, SaveSession(path, &api.Session{Token: "valid", RefreshToken: "first", ExpiresInSeconds: 3600, RefreshInSeconds: -1}))
	token, err := getToken()
	require.NoError(t, err)
	require.Equal(t, "valid", token)
	require.NoError(t, SaveSession(path, &api.Session{Token: "expired", RefreshToken: "first", ExpiresInSeconds: -1, RefreshInSeconds: -1}))
	require.NoError(t, CheckReplaceable(path))
	_, err = getToken()
	require.ErrorIs(t, err, client.ErrUnavailable)

	isDown.Store(false)
	requestCount.Store(0)
	var commands sync.WaitGroup
	for range 10 {
		commands.Go(func() {
			token, err := getToken()
			assert.NoError(t, err)
			assert.Equal(t, "renewed", token)
		})
	}
	commands.Wait()
	require.EqualValues(t, 1, requestCount.Load())
}
