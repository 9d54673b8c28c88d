package gateway_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/gateway/signin"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestNoPostBlocksItsHTTP2Connection(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	startMockProvider(f)
	options := gateway.Options{
		TLSCertificateFile: filepath.Join(t.TempDir(), "tls.crt"), TLSKeyFile: filepath.Join(t.TempDir(), "tls.key"), Logger: slog.New(slog.DiscardHandler),
	}
	httpClient := issueCertificate(t, options, time.Unix(5e9, 0))
	transport := httpClient.Transport.(*http.Transport)
	transport.ForceAttemptHTTP2, transport.DisableKeepAlives = true, false
	defer f.startSecondGateway(options, httpClient)()
	defer transport.CloseIdleConnections()

	session, err := f.api.RedeemGrant(t.Context(), api.SignInGrant{RefreshToken: "any"})
	require.NoError(t, err)
	require.Equal(t, "oidc.ada@example.com", session.Name)

	document, err := openapi3.NewLoader().LoadFromFile("openapi.json")
	require.NoError(t, err)
	for path := range document.Paths.Map() {
		body, bodyWriter := io.Pipe()
		sentHeaders := make(chan struct{})
		ctx, cancel := context.WithCancel(httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{WroteHeaders: func() { close(sentHeaders) }}))
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.GatewayURL+strings.ReplaceAll(path, "{id}", "A"), body)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+f.Token)
		var post sync.WaitGroup
		var status atomic.Int64
		post.Go(func() {
			if response, err := httpClient.Do(request); err == nil {
				status.Store(int64(response.StatusCode))
				_ = response.Body.Close()
			}
		})
		<-sentHeaders
		response, err := httpClient.Get(f.GatewayURL + "/healthz")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, 2, response.ProtoMajor)
		require.NotContains(t, []int64{http.StatusBadRequest, http.StatusRequestTimeout}, status.Load(), "POST %s blocked the connection until its upload timed out", path)
		cancel()
		_ = bodyWriter.Close()
		post.Wait()
	}
}

func TestRefreshSuitsAStrictProvider(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	require.NoError(t, os.WriteFile(filepath.Join(f.Gateway.Directory, signin.SecretFileName), []byte("secret"), 0o600))
	p := startMockProvider(f)
	for _, current := range []struct {
		isRegisteredForHeader bool
		grantedScopes         []string
	}{{true, []string{"openid", "email"}}, {false, []string{"openid", "email"}}, {true, []string{"openid"}}} {
		var refusalCount atomic.Int32
		p.tokenHandler.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			refuse := func(status int, code string) {
				writer.WriteHeader(status)
				fmt.Fprintf(writer, `{"error": %q}`, code)
			}
			writer.Header().Set("Content-Type", "application/json")
			_, secret, _ := request.BasicAuth()
			if !current.isRegisteredForHeader {
				secret = request.PostFormValue("client_secret")
			}
			switch scopes := strings.Fields(request.PostFormValue("scope")); {
			case secret != "secret":
				refusalCount.Add(1)
				refuse(http.StatusUnauthorized, "invalid_client")
			case request.PostFormValue("grant_type") != "refresh_token" || request.PostForm.Has("code"):
				refuse(http.StatusBadRequest, "unsupported_grant_type")
			case request.PostFormValue("refresh_token") != "current":
				refuse(http.StatusBadRequest, "interaction_required")
			case slices.ContainsFunc(scopes, func(scope string) bool { return !slices.Contains(current.grantedScopes, scope) }):
				refuse(http.StatusBadRequest, "invalid_scope")
			// The provider that grants every scope is one that returns an ID token only on request.
			case len(current.grantedScopes) > 1 && !slices.Contains(scopes, "openid"):
				fmt.Fprint(writer, `{"access_token": "opaque"}`)
			default:
				fmt.Fprintf(writer, `{"access_token": "opaque", "id_token": %q}`, p.issueToken(nil))
			}
		})))
		for range 2 {
			session, err := f.api.RedeemGrant(t.Context(), api.SignInGrant{RefreshToken: "current"})
			require.NoError(t, err, "%+v", current)
			require.Equal(t, "current", session.RefreshToken)
		}
		_, err := f.api.RedeemGrant(t.Context(), api.SignInGrant{RefreshToken: "expired"})
		require.ErrorIs(t, err, api.ErrUnauthorized)
		require.LessOrEqual(t, refusalCount.Load(), int32(1), "the gateway keeps the method that works")
	}
}
