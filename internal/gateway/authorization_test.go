package gateway_test

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func TestScopesAndRevocations(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	tokens, err := deployment.OpenTokenStore(f.Gateway.Directory)
	require.NoError(t, err)
	requestsByScope := map[deployment.Scope][]string{
		deployment.ScopeRead: {"GET claims/A", "GET claims/A/latest", "GET claims/A/history", "GET decisions", "GET payments", "GET queue", "GET status", "GET evidence",
			"GET reports/claims", "GET reports/payments", "GET reports/tokens", "GET reports/errors", "GET claims/A/timeline"},
		deployment.ScopeSubmit:  {"POST claims", "POST amendments"},
		deployment.ScopeResolve: {"POST claims/A/resolution"},
		deployment.ScopeAudit:   {"GET claims/A/audit"},
		deployment.ScopeReview:  {"GET sample", "GET claims/A/blind", "POST claims/A/review"},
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

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

func TestRevocationAppliesToARequestWhoseBodyIsLate(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	authorization := "Bearer " + f.addToken("intake", deployment.ScopeSubmit)
	tokens := f.openTokens()
	// The transport reads the body only once the gateway has accepted the token and asked for it.
	revoke := readerFunc(func([]byte) (int, error) {
		_, err := tokens.RevokeTokens("intake", false)
		return 0, cmp.Or(err, io.EOF)
	})
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, f.GatewayURL+"/v1/claims", io.MultiReader(revoke, strings.NewReader(validClaim)))
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {authorization}, "Expect": {"100-continue"}}
	request.ContentLength = int64(len(validClaim))
	transport := &http.Transport{ExpectContinueTimeout: time.Hour}
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}

func TestHeldCommitSupersedesNothingAndItsResolutionNeedsTheReadScope(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	applied, held := newClaim("A~1", 1, payNarrativePrefix+"6000"), newClaim("A~3", 1, denyNarrative)
	for _, subject := range []*claim.Claim{newClaim("A", 1, payNarrativePrefix+"5000"), applied, newClaim("A~2", 1, denyNarrative), held} {
		f.decideClaim(subject)
	}
	requireSuccessors := func(expectedIDs ...string) {
		t.Helper()
		var history client.History
		require.NoError(t, json.Unmarshal(f.sendRequest(http.MethodGet, "/v1/claims/A/history", "").body, &history))
		for index, listed := range history.Results {
			var result verify.Result
			require.NoError(t, json.Unmarshal(f.sendRequest(http.MethodGet, "/v1/claims/"+listed.Decision.ClaimID, "").body, &result))
			require.Equal(t, []string{expectedIDs[index], expectedIDs[index]}, []string{listed.SupersededBy, result.SupersededBy})
		}
		require.Equal(t, expectedIDs[1], f.decideClaim(applied).SupersededBy)
	}
	requireSuccessors("A~1", "", "", "")

	_, err := f.api.Resolve(t.Context(), record.ResolutionRequest{ClaimID: held.ID, ExpectedSequence: 4, Action: record.AcceptDecision, Note: "Confidential."}, nil)
	require.NoError(t, err)
	requireSuccessors("A~3", "A~3", "A~3", "")
	require.NotNil(t, f.decideClaim(held).Resolution)
	authorization := "Bearer " + f.addToken("intake", deployment.ScopeSubmit)
	received := f.sendWithAuthorization(authorization, http.MethodPost, "/v1/claims", bytes.NewReader(held.Encode()))
	require.Equal(t, http.StatusOK, received.status)
	require.NotContains(t, string(received.body), `"resolution"`)
}
