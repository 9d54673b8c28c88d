package gateway_test

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestTokenThatExpiresDuringAWaitGetsNoRecord(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	f.decideClaim(newClaim("first", 1, denyNarrative))
	token := deployment.Token{Name: "temporary", Scopes: []deployment.Scope{deployment.ScopeRead, deployment.ScopeSubmit}, Expires: time.Now().Add(5 * time.Second)}
	secret, err := f.openTokens().AddToken(token, false)
	require.NoError(t, err)
	polls, submissions := make(chan reply, 1), make(chan reply, 1)
	go func() {
		polls <- f.sendWithAuthorization("Bearer "+secret, http.MethodGet, "/v1/decisions?after=now&wait=1m", nil)
	}()
	go func() {
		submissions <- f.sendWithAuthorization("Bearer "+secret, http.MethodPost, "/v1/claims", bytes.NewReader(newClaim("A", 1, delayNarrative).Encode()))
	}()
	time.Sleep(time.Until(token.Expires))
	f.releaseModels()
	f.requireProblem(<-polls, http.StatusUnauthorized, api.CodeUnauthorized)
	require.Equal(t, http.StatusAccepted, (<-submissions).status, "an admitted claim must not get a refusal")
}

func TestTokenThatIsRevokedDuringAnOutageSubmitsNothing(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	secret := f.addToken("intake", deployment.ScopeSubmit)
	f.StopNode(0)
	f.StopNode(1)
	waitUntil(t, func() bool { return f.sendRequest(http.MethodGet, "/readyz?for=reads", "").status != http.StatusOK })
	connection := f.startClaimRequest(secret, "A", 1)
	time.Sleep(500 * time.Millisecond)
	f.revokeToken("intake")
	time.Sleep(gateway.RevocationDelay)
	f.StartNode(0)
	f.StartNode(1)
	f.requireStatus(connection, http.StatusUnauthorized)
	f.decideClaim(newClaim("B", 1, denyNarrative))
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/claims/A", ""), http.StatusNotFound, api.CodeNotFound)
}
