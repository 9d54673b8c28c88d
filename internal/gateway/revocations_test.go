package gateway_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

// otherGateway is a further gateway of a fixture's cluster, with a directory of its own.
type otherGateway struct {
	*fixture
	tokens deployment.TokenStore
}

func copyDirectory(t *testing.T, source, destination string) {
	require.NoError(t, exec.Command("cp", "-a", source+"/.", destination).Run())
}

// copyGateway returns a stopped gateway with the key and the tokens that the fixture's gateway has now.
func (f *fixture) copyGateway() otherGateway {
	config, running := *f.Gateway, *f.Cluster
	config.Directory, running.Gateway = f.t.TempDir(), &config
	require.NoError(f.t, os.WriteFile(filepath.Join(config.Directory, deployment.TokenFileName), []byte(f.Token), 0o600))
	copyDirectory(f.t, filepath.Join(f.Gateway.Directory, "tokens"), filepath.Join(config.Directory, "tokens"))
	copied := &fixture{Cluster: &running, t: f.t, api: f.api, verifier: f.verifier, router: f.router}
	return otherGateway{copied, copied.openTokens()}
}

func (g otherGateway) startServing(clientOptions client.Options) (stop func()) {
	return g.launchGateway(gateway.Options{Logger: slog.New(slog.DiscardHandler), Client: clientOptions}, g.api.HTTPClient)
}

func (f *fixture) openTokens() deployment.TokenStore {
	tokens, err := deployment.OpenTokenStore(f.Gateway.Directory)
	require.NoError(f.t, err)
	return tokens
}

func (f *fixture) addToken(name string, scopes ...deployment.Scope) (secret string) {
	secret, err := f.openTokens().AddToken(deployment.Token{Name: name, Scopes: scopes}, false)
	require.NoError(f.t, err)
	return secret
}

func (f *fixture) revokeToken(name string) deployment.Token {
	revoked, err := f.openTokens().RevokeTokens(name, false)
	require.NoError(f.t, err)
	require.Len(f.t, revoked, 1)
	return revoked[0]
}

func (f *fixture) readWithToken(secret string) reply {
	return f.sendWithAuthorization("Bearer "+secret, http.MethodGet, "/v1/queue", nil)
}

func (f *fixture) requireRevoked(secret string) {
	f.t.Helper()
	require.Equal(f.t, "the token is revoked", f.requireProblem(f.readWithToken(secret), http.StatusUnauthorized, api.CodeUnauthorized).Detail)
}

func (f *fixture) waitForRevocations(expectedCount int) {
	reader := f.NewClient()
	defer reader.Close()
	for committee := range f.Config.Committees {
		waitUntil(f.t, func() bool {
			revocations, _ := reader.ReadRevocations(f.t.Context(), committee)
			return len(revocations) == expectedCount
		})
	}
}

func TestRevocationReachesEveryGateway(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) { s.Committees = 2 }})
	revokedSecret, keptSecret := f.addToken("ada", deployment.ScopeRead), f.addToken("bob", deployment.ScopeRead)
	running, backup := f.copyGateway(), f.copyGateway()
	defer running.startServing(client.Options{})()
	require.Equal(t, http.StatusOK, running.readWithToken(revokedSecret).status)

	f.revokeToken("ada")
	f.requireRevoked(revokedSecret)
	copyDirectory(t, filepath.Join(backup.Gateway.Directory, "tokens"), filepath.Join(f.Gateway.Directory, "tokens"))
	f.requireRevoked(revokedSecret)
	f.waitForRevocations(1)
	f.requireVerifiable("/v1/decisions")
	f.revokeToken(deployment.DefaultTokenName)
	f.waitForRevocations(2)

	waitUntil(t, func() bool {
		_, err := running.tokens.FindToken(f.Token)
		return err != nil
	})
	// The first request to a restored directory is refused.
	defer backup.startServing(client.Options{})()
	for _, other := range []otherGateway{backup, running} {
		other.requireRevoked(revokedSecret)
		other.requireRevoked(f.Token)
		require.Equal(t, http.StatusOK, other.readWithToken(keptSecret).status)
	}
}

func TestGatewayThatLosesItsQuorumShowsNoClaimData(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	f.addToken("ada", deployment.ScopeRead)
	other := f.copyGateway()
	defer other.startServing(client.Options{ReadTimeout: 2 * time.Second})()
	f.decideClaim(newClaim("PRIVATE", 1, denyNarrative))
	waitUntil(t, func() bool {
		return bytes.Contains(other.sendRequest(http.MethodGet, "/v1/activity", "").body, []byte("PRIVATE"))
	})
	for index := range f.Nodes {
		f.StopNode(index)
	}
	time.Sleep(gateway.RevocationDelay)

	activity := other.sendRequest(http.MethodGet, "/v1/activity", "")
	require.Equal(t, http.StatusOK, activity.status)
	require.NotContains(t, string(activity.body), "PRIVATE")
	f.requireProblem(other.sendRequest(http.MethodGet, "/v1/token", ""), http.StatusServiceUnavailable, api.CodeUnavailable)
}

func TestGatewayNeedsAQuorumAtItsStartAndRepeatsALostRevocation(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	secret := f.addToken("ada", deployment.ScopeRead)
	backup := f.copyGateway()
	f.revokeToken("ada")
	f.waitForRevocations(1)
	f.StopGateway()
	for index := range f.Nodes {
		f.StopNode(index)
		f.WipeNode(index)
		require.NoError(t, os.RemoveAll(filepath.Join(f.Nodes[index].Directory, deployment.NodeTrustedCheckpointFileName)))
	}

	defer backup.startServing(client.Options{ReadTimeout: time.Second})()
	f.requireProblem(backup.sendWithAuthorization("Bearer "+secret, http.MethodGet, "/v1/token", nil), http.StatusServiceUnavailable, api.CodeUnavailable)

	require.NoError(t, os.RemoveAll(deployment.GetTrustedCheckpointDirectory(f.Gateway.Directory, 0)))
	for index := range f.Nodes {
		f.StartNode(index)
	}
	f.StartGateway()
	f.waitForRevocations(1)
	waitUntil(t, func() bool { return backup.readWithToken(secret).status == http.StatusUnauthorized })
}

func TestRevocationUnderRulesVersion2IsCertifiedAfterTheActivation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.RulesVersion = 0 }})
	secret := f.addToken("ada", deployment.ScopeRead)
	revoked := f.revokeToken("ada")
	f.requireRevoked(secret)
	require.ErrorIs(t, f.NewClient().RevokeToken(t.Context(), revoked.Digest, revoked.Name), client.ErrRevocationUnsupported)

	adminConfig, err := deployment.LoadAdmin(deployment.GetAdminDirectory(f.Directory))
	require.NoError(t, err)
	admin, err := client.New(f.Config, adminConfig.Key, client.Options{})
	require.NoError(t, err)
	defer admin.Close()
	// The command is rejected until a quorum of replicas has reported its release.
	waitUntil(t, func() bool {
		_, err := admin.Administer(t.Context(), 0, record.AdminCommand{Action: record.ActionActivateRules, RulesVersion: 3})
		return err == nil
	})
	f.waitForRevocations(1)
}
