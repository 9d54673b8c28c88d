package gateway_test

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/accesslog"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/gateway/signin"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

type tokenClaims = map[string]any

// mockProvider issues tokens that no real provider would. Its token endpoint ignores PKCE, and takes the code as the nonce.
type mockProvider struct {
	t       *testing.T
	url     string
	current atomic.Pointer[oidctest.Server]
	key     *ecdsa.PrivateKey
	keyID   string
	// redeemedAudience, if set, is the aud claim of the token endpoint's ID tokens.
	redeemedAudience atomic.Pointer[string]
	// tokenHandler, if set, replaces the token endpoint.
	tokenHandler atomic.Pointer[http.HandlerFunc]
	// While isStalled is set, the provider answers no request.
	isStalled    atomic.Bool
	stalledCount atomic.Int32
}

// startMockProvider restarts the gateway of f with the provider.
func startMockProvider(f *fixture) *mockProvider {
	p := &mockProvider{t: f.t}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case p.isStalled.Load():
			p.stalledCount.Add(1)
			<-request.Context().Done()
		case request.URL.Path == "/token" && p.tokenHandler.Load() != nil:
			p.tokenHandler.Load().ServeHTTP(writer, request)
		case request.URL.Path == "/token":
			writer.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(writer, `{"access_token": "opaque", "id_token": %q}`, p.issueToken(tokenClaims{
				"nonce": request.FormValue("code"), "aud": cmp.Or(p.redeemedAudience.Load(), new("quorate")),
			}))
		default:
			p.current.Load().ServeHTTP(writer, request)
		}
	}))
	f.t.Cleanup(server.Close)
	p.url = server.URL
	p.rotateKey()
	require.NoError(f.t, os.WriteFile(filepath.Join(f.Gateway.Directory, signin.ConfigFileName), fmt.Appendf(nil, `{
		"issuer": %q, "client_id": "quorate", "audiences": ["api://quorate"], "groups": {
			"adjusters": {"scopes": ["read", "resolve", "audit"], "max_payout_cents": 5000}, "intake": {"scopes": ["submit"]}}}`, p.url), 0o600))
	f.StopGateway()
	f.StartGateway()
	return p
}

func (p *mockProvider) rotateKey() {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(p.t, err)
	p.key, p.keyID = key, rand.Text()
	server := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: p.keyID, Algorithm: "ES256"}}}
	server.SetIssuer(p.url)
	p.current.Store(server)
}

// issueToken returns a valid token of an adjuster, with the claims in overrides replaced.
func (p *mockProvider) issueToken(overrides tokenClaims) string {
	claims := tokenClaims{"iss": p.url, "aud": "quorate", "sub": "17", "email": "ada@example.com", "groups": []string{"staff", "adjusters"}, "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, overrides)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	encoded, err := json.Marshal(claims)
	assert.NoError(p.t, err)
	return oidctest.SignIDToken(p.key, p.keyID, "ES256", string(encoded))
}

func (f *fixture) postWithToken(secret, target, body string) reply {
	return f.sendWithAuthorization("Bearer "+secret, http.MethodPost, target, strings.NewReader(body))
}

func TestProviderTokensAreVerifiedAndLimited(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	f.requireProblem(f.sendRequest(http.MethodGet, "/sign-in", ""), http.StatusNotFound, api.CodeNotFound)
	p := startMockProvider(f)
	valid := p.issueToken(nil)
	for _, secret := range []string{
		valid, f.Token, p.issueToken(tokenClaims{"aud": []string{"other", "api://quorate"}, "azp": "intake-service"}),
		p.issueToken(tokenClaims{"aud": []string{"other", "quorate"}, "azp": "quorate"}),
		p.issueToken(tokenClaims{"scp": "read", "appid": "quorate"}), p.issueToken(tokenClaims{"scope": "openid", "nonce": "of an ID token"}),
	} {
		require.Equal(t, http.StatusOK, f.readWithToken(secret).status)
	}

	parts, encode := strings.Split(valid, "."), base64.RawURLEncoding.EncodeToString
	forger := &mockProvider{t: t, url: p.url}
	forger.rotateKey()
	unknownKeyToken := forger.issueToken(nil)
	forger.keyID = p.keyID
	for secret, expectedDetail := range map[string]string{
		p.issueToken(tokenClaims{"exp": time.Now().Unix() - 1}):                                                "expired",
		p.issueToken(tokenClaims{"exp": nil}):                                                                  "expired",
		p.issueToken(tokenClaims{"nbf": time.Now().Unix() + 1800}):                                             "nbf",
		p.issueToken(tokenClaims{"aud": "payroll"}):                                                            "audience",
		p.issueToken(tokenClaims{"azp": "payroll"}):                                                            `to the client "payroll"`,
		p.issueToken(tokenClaims{"client_id": "payroll"}):                                                      `to the client "payroll"`,
		p.issueToken(tokenClaims{"appid": "payroll"}):                                                          `to the client "payroll"`,
		p.issueToken(tokenClaims{"cid": "payroll"}):                                                            `to the client "payroll"`,
		p.issueToken(tokenClaims{"azp": "quorate", "cid": "payroll"}):                                          `to the client "payroll"`,
		p.issueToken(tokenClaims{"scp": "read", "app": "payroll"}):                                             "names its client in none",
		p.issueToken(tokenClaims{"scope": "read"}):                                                             "names its client in none",
		p.issueToken(tokenClaims{"azp": []string{"quorate"}}):                                                  "azp",
		p.issueToken(tokenClaims{"azp": 7}):                                                                    "azp",
		p.issueToken(tokenClaims{"aud": []string{"payroll", "quorate"}}):                                       "no azp claim",
		p.issueToken(tokenClaims{"aud": nil}):                                                                  "audience",
		p.issueToken(tokenClaims{"iss": p.url + "/other"}):                                                     "different provider",
		p.issueToken(tokenClaims{"sub": nil}):                                                                  "no sub claim",
		forger.issueToken(nil):                                                                                 "signature",
		unknownKeyToken:                                                                                        "does not publish the key",
		parts[0] + "." + strings.Split(p.issueToken(tokenClaims{"groups": "intake"}), ".")[1] + "." + parts[2]: "signature",
		encode([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".":                                                "does not hold a bearer token",
		encode([]byte(`{"alg":"HS256"}`)) + "." + parts[1] + "." + parts[2]:                                    "does not hold a bearer token",
	} {
		require.Contains(t, f.requireProblem(f.readWithToken(secret), http.StatusUnauthorized, api.CodeUnauthorized).Detail, expectedDetail)
	}
	f.requireProblem(f.sendWithAuthorization("Bearer "+p.issueToken(tokenClaims{"groups": "staff"}), http.MethodGet, "/v1/policy", nil), http.StatusForbidden, api.CodeForbidden)
	f.requireProblem(f.postWithToken(valid, "/v1/claims", validClaim), http.StatusForbidden, api.CodeForbidden)

	f.decideClaim(newClaim("QUEUED", 1, abortNarrative))
	const approval = `{"expected_sequence": 1, "verdict": "approve", "payout_cents": %d, "reason_codes": ["COVERED_LOSS"]}`
	f.requireProblem(f.postWithToken(valid, "/v1/claims/QUEUED/resolution", fmt.Sprintf(approval, 5001)), http.StatusForbidden, api.CodeForbidden)
	require.Contains(t, string(f.postWithToken(valid, "/v1/claims/QUEUED/resolution", fmt.Sprintf(approval, 5000)).body), `"token_name":"oidc.ada@example.com"`)
	// Some providers use the login name as the subject, and let the user choose it.
	impostor := p.issueToken(tokenClaims{"sub": "ada@example.com", "email": nil})
	require.Regexp(t, `"name":"oidc.ada@example.com--[0-9a-f]{16}"`, string(f.sendWithAuthorization("Bearer "+impostor, http.MethodGet, "/v1/token", nil).body))
	_, err := f.openTokens().AddToken(deployment.Token{Name: "oidc.ada@example.com", Scopes: []deployment.Scope{deployment.ScopeRead}}, false)
	require.ErrorContains(t, err, "reserved")

	p.rotateKey()
	intake := p.issueToken(tokenClaims{"groups": "intake"})
	f.requireProblem(f.postWithToken(intake, "/v1/claims", validClaim), http.StatusServiceUnavailable, api.CodeUnavailable)
	require.Equal(t, http.StatusOK, f.postWithToken(intake, "/v1/claims", validClaim).status)
	f.requireProblem(f.readWithToken(valid), http.StatusUnauthorized, api.CodeUnauthorized)
}

func TestCodeIsBoundToItsVerifierOnAnyGateway(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	p := startMockProvider(f)
	f.addToken("unused", deployment.ScopeRead)
	other := f.copyGateway()
	content, err := os.ReadFile(filepath.Join(f.Gateway.Directory, signin.ConfigFileName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(other.Gateway.Directory, signin.ConfigFileName), content, 0o600))
	defer other.startServing(client.Options{})()

	const redirectURI = "https://claims.example.com/console/"
	start, err := f.api.StartSignIn(t.Context(), redirectURI)
	require.NoError(t, err)
	authorization, err := url.Parse(start.URL)
	require.NoError(t, err)
	query := authorization.Query()
	require.Equal(t, []string{"S256", start.State, "openid email"}, []string{query.Get("code_challenge_method"), query.Get("state"), query.Get("scope")})
	require.NotContains(t, start.URL, start.CodeVerifier)

	_, err = other.api.RedeemGrant(t.Context(), api.SignInGrant{Code: query.Get("nonce"), CodeVerifier: "another", RedirectURI: redirectURI})
	require.ErrorIs(t, err, api.ErrUnauthorized)
	require.ErrorContains(t, err, "nonce")
	session, err := other.api.RedeemGrant(t.Context(), api.SignInGrant{Code: query.Get("nonce"), CodeVerifier: start.CodeVerifier, RedirectURI: redirectURI})
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, f.readWithToken(session.Token).status)
	p.redeemedAudience.Store(new("api://quorate"))
	_, err = other.api.RedeemGrant(t.Context(), api.SignInGrant{RefreshToken: "of another client"})
	require.ErrorContains(t, err, "audience")
	for _, body := range []string{"", "{}", `{"code": "a"}`, `{"code": "a", "refresh_token": "b"}`, `{"refresh_token": "` + strings.Repeat("a", 20_000) + `"}`} {
		f.requireProblem(f.sendRequest(http.MethodPost, "/sign-in/token", body), http.StatusBadRequest, api.CodeInvalidParameter)
	}
}

func TestStalledProviderStopsNoStaticToken(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	p := startMockProvider(f)
	issued := p.issueToken(tokenClaims{"groups": []string{"adjusters", "intake"}})
	require.Equal(t, http.StatusOK, f.readWithToken(issued).status)
	p.isStalled.Store(true)
	p.rotateKey()
	var waitingRequest sync.WaitGroup
	waitingRequest.Go(func() {
		assert.Equal(t, http.StatusServiceUnavailable, f.postWithToken(p.issueToken(nil), "/v1/claims", validClaim).status)
	})
	waitUntil(t, func() bool { return p.stalledCount.Load() > 0 })
	f.decideClaim(newClaim("A", 1, denyNarrative))
	waitingRequest.Wait()
	f.waitForMetric("quorate_gateway_identity_provider_up 0")
	require.Equal(t, http.StatusOK, f.readWithToken(issued).status, "the gateway keeps its keys")

	f.StopGateway()
	f.StartGateway()
	f.decideClaim(newClaim("B", 1, denyNarrative))
	p.isStalled.Store(false)
	waitUntil(t, func() bool { return f.readWithToken(p.issueToken(nil)).status == http.StatusOK })
}

func TestEachReadOfANarrativeIsLoggedOrRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	auditor, path := f.addToken("auditor", deployment.ScopeRead, deployment.ScopeAudit), filepath.Join(f.Gateway.Directory, accesslog.FileName)
	f.decideClaim(newClaim("A", 1, denyNarrative))
	f.decideClaim(newClaim("B", 1, denyNarrative))
	const incompleteLine = `{"time":`
	require.NoError(t, os.WriteFile(path, []byte(incompleteLine), 0o600))
	for _, target := range []string{"/v1/claims/B/audit", "/v1/claims/UNKNOWN/audit", "/v1/claims/A", "/v1/export", "/v1/export?claims=true"} {
		f.sendWithAuthorization("Bearer "+auditor, http.MethodGet, target, nil)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var reads []string
	for line := range bytes.Lines(bytes.TrimPrefix(content, []byte(incompleteLine+"\n"))) {
		var entry accesslog.Entry
		require.NoError(t, json.Unmarshal(line, &entry))
		reads = append(reads, fmt.Sprintln(entry.Reader, entry.Route, entry.ClaimIDs))
	}
	require.Equal(t, []string{"auditor /v1/claims/{id}/audit [B]\n", "auditor /v1/export [A B]\n"}, reads)

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/claims/A/audit", ""), http.StatusServiceUnavailable, api.CodeUnavailable)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/v1/claims/A", "").status)
}
