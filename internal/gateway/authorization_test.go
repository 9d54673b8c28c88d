package gateway_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func TestScopesAndRevocations(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	tokens, err := deployment.OpenTokenStore(f.Gateway.Directory)
	require.NoError(t, err)
	requestsByScope := map[deployment.Scope][]string{
		deployment.ScopeRead:    {"GET claims/A", "GET claims/A/latest", "GET claims/A/history", "GET decisions", "GET payments", "GET queue", "GET status", "GET evidence"},
		deployment.ScopeSubmit:  {"POST claims", "POST amendments"},
		deployment.ScopeResolve: {"POST claims/A/resolution"},
		deployment.ScopeAudit:   {"GET claims/A/audit"},
	}
	for scope := range requestsByScope {
		secret, err := tokens.AddToken(deployment.Token{Name: string(scope) + "-only", Scopes: []deployment.Scope{scope}}, false)
		require.NoError(t, err)
		for requiredScope, requests := range requestsByScope {
			for _, request := range requests {
				method, path, _ := strings.Cut(request, " ")
				received := f.sendWithAuthorization("Bearer "+secret, method, "/v1/"+path, nil)
				if scope == requiredScope {
					require.Contains(t, []int{http.StatusOK, http.StatusBadRequest, http.StatusNotFound}, received.status, request)
				} else {
					f.requireProblem(received, http.StatusForbidden, api.CodeForbidden)
				}
			}
		}
		require.Contains(t, string(f.sendWithAuthorization("Bearer "+secret, http.MethodGet, "/v1/token", nil).body), scope+"-only")
		_, err = tokens.RevokeTokens(string(scope)+"-only", false)
		require.NoError(t, err)
		f.requireProblem(f.sendWithAuthorization("Bearer "+secret, http.MethodGet, "/v1/token", nil), http.StatusUnauthorized, api.CodeUnauthorized)
	}

	// A conflict shows the conflicting decision only to a token that may read it.
	f.decideClaim(newClaim("B", 1, payNarrativePrefix+"5000"))
	f.decideClaim(newClaim("B~1", 1, payNarrativePrefix+"5000"))
	for name, scopes := range map[string][]deployment.Scope{"writer": {deployment.ScopeSubmit}, "reader": {deployment.ScopeSubmit, deployment.ScopeRead}} {
		secret, err := tokens.AddToken(deployment.Token{Name: name, Scopes: scopes}, false)
		require.NoError(t, err)
		for _, path := range []string{"/v1/claims", "/v1/amendments"} {
			received := f.sendWithAuthorization("Bearer "+secret, http.MethodPost, path, bytes.NewReader(newClaim("B~1", 1, "other").Encode()))
			problem := f.requireProblem(received, http.StatusConflict, client.CodeContentConflict)
			require.Equal(t, name == "reader", problem.ConflictingResult != nil, name)
		}
	}

	adminConfig, err := deployment.LoadAdmin(deployment.GetAdminDirectory(f.Directory))
	require.NoError(t, err)
	admin, err := client.New(f.Config, adminConfig.Key, client.Options{})
	require.NoError(t, err)
	defer admin.Close()
	_, err = admin.Administer(t.Context(), 0, record.AdminCommand{Action: record.ActionRevokeClientKey, Name: f.Config.ClientKeys[0].Name})
	require.NoError(t, err)
	// The gateway is refused on its open connections, and a new client in the TLS handshake.
	revoked, err := client.New(f.Config, f.Gateway.Key, client.Options{})
	require.NoError(t, err)
	defer revoked.Close()
	require.ErrorIs(t, revoked.WaitReady(t.Context()), client.ErrKeyRevoked)
	waitUntil(t, func() bool {
		return strings.Contains(string(f.sendRequest(http.MethodGet, "/readyz", "").body), api.CodeClientKeyRevoked)
	})
	for _, received := range []reply{
		f.sendRequest(http.MethodPost, "/v1/claims", validClaim), f.sendRequest(http.MethodGet, "/v1/claims/A", ""),
		f.sendRequest(http.MethodGet, "/v1/payments", ""), f.sendRequest(http.MethodGet, "/v1/status", ""),
	} {
		f.requireProblem(received, http.StatusForbidden, api.CodeClientKeyRevoked)
		require.Empty(t, received.header.Get("Retry-After"))
	}
}
