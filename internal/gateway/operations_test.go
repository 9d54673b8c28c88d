package gateway_test

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/localcluster/portlease"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition did not hold within 30 s")
	}
}

// startSecondGateway directs the fixture's requests to another gateway with options. stop returns
// once that gateway has shut down.
func (f *fixture) startSecondGateway(options gateway.Options, httpClient *http.Client) (stop func()) {
	stop = f.launchGateway(options, httpClient)
	waitUntil(f.t, func() bool {
		_, err := f.api.GetStatus(f.t.Context())
		return err == nil
	})
	return stop
}

// launchGateway is startSecondGateway without the wait for a quorum.
func (f *fixture) launchGateway(options gateway.Options, httpClient *http.Client) (stop func()) {
	lease, err := portlease.Acquire(1)
	require.NoError(f.t, err)
	f.t.Cleanup(lease.Release)
	options.ListenAddress, f.GatewayURL = lease.GetAddress(0), "http://"+lease.GetAddress(0)
	if options.TLSKeyFile != "" {
		f.GatewayURL = "https://" + options.ListenAddress
	}
	f.api = api.NewClient(f.GatewayURL, f.Token)
	f.api.HTTPClient = httpClient
	ctx, cancel := context.WithCancel(f.t.Context())
	runErrors := make(chan error, 1)
	go func() { runErrors <- gateway.Run(ctx, f.Gateway, options) }()
	waitUntil(f.t, func() bool {
		connection, err := net.Dial("tcp", options.ListenAddress)
		return err == nil && connection.Close() == nil
	})
	return func() {
		cancel()
		require.NoError(f.t, <-runErrors)
	}
}

func TestOverloadOutageShutdownAndLogs(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	f := newFixture(t, testcluster.Options{})
	var log bytes.Buffer
	logger := slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
	f.addToken("ada", deployment.ScopeRead)
	// Only requests that must fail use the short timeout, so a slow machine cannot fail the others.
	shortTimeout := f.copyGateway()
	stopShortTimeout := shortTimeout.startSecondGateway(gateway.Options{Logger: logger, Client: client.Options{ReadTimeout: time.Second}}, f.api.HTTPClient)
	stop := f.startSecondGateway(gateway.Options{Logger: logger, Client: client.Options{MaxInFlightCount: 1, ReadTimeout: time.Minute}}, f.api.HTTPClient)
	f.decideClaim(newClaim("PRIVATE-1", 1, "PRIVATE narrative"))
	f.sendRequest(http.MethodPost, "/v1/claims", `{"PRIVATE":1}`)

	waitErrors := make(chan error, 1)
	go func() {
		_, err := f.api.PostClaim(t.Context(), newClaim("PRIVATE-2", 1, delayNarrative), api.MaxWait)
		waitErrors <- err
	}()
	waitUntil(t, func() bool {
		return bytes.Contains(f.sendRequest(http.MethodGet, "/metrics", "").body, []byte("quorate_gateway_admission_duration_seconds_count 2"))
	})
	refused := f.sendRequest(http.MethodPost, "/v1/claims", validClaim)
	f.requireProblem(refused, http.StatusTooManyRequests, api.CodeOverloaded)
	require.Equal(t, "1", refused.header.Get("Retry-After"))
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/claims/A", ""), http.StatusNotFound, api.CodeNotFound)

	require.NotContains(t, string(f.sendRequest(http.MethodGet, "/metrics", "").body), "PRIVATE")
	waitUntil(t, func() bool {
		return shortTimeout.sendRequest(http.MethodGet, "/v1/claims/PRIVATE-1/latest", "").status == http.StatusOK
	})

	f.StopNode(0)
	f.StopNode(1)
	waitUntil(t, func() bool {
		return shortTimeout.sendRequest(http.MethodGet, "/readyz", "").status == http.StatusServiceUnavailable
	})
	require.Equal(t, http.StatusServiceUnavailable, shortTimeout.sendRequest(http.MethodGet, "/readyz?for=reads", "").status)
	require.Equal(t, http.StatusOK, shortTimeout.sendRequest(http.MethodGet, "/healthz", "").status)
	// The gateway holds the certificate of PRIVATE-1, and still cannot prove that it is the latest.
	for _, target := range []string{"/v1/claims/PRIVATE-1/latest", "/v1/decisions", "/v1/status"} {
		problem := f.requireProblem(shortTimeout.sendRequest(http.MethodGet, target, ""), http.StatusServiceUnavailable, api.CodeUnavailable)
		require.Regexp(t, `^no quorum answered in time; \d of the 4 nodes of committee 0 respond, and 3 are required; replica 0 is unreachable or recovering$`, problem.Detail)
	}
	metrics := string(shortTimeout.sendRequest(http.MethodGet, "/metrics", "").body)
	require.Contains(t, metrics, `quorate_committee_up{committee="0"} 0`)
	require.NotContains(t, metrics, "PRIVATE")

	stopShortTimeout()
	stop()
	require.ErrorIs(t, <-waitErrors, client.ErrPending)
	_, err := f.api.Get(t.Context(), "A")
	require.ErrorIs(t, err, api.ErrUnreachable)
	require.Contains(t, log.String(), "request failed")
	require.NotContains(t, log.String(), "PRIVATE")
	require.NotContains(t, log.String(), f.Token)
}

func TestStatusEvidenceAndMetricsShowAnExclusion(t *testing.T) {
	f := newFixture(t, testcluster.Options{ConfigureScenario: func(s *scenario.Scenario) {
		s.Adversaries = []scenario.Adversary{{Replicas: []int{2}, Behavior: "invalid"}}
	}})
	f.decideClaim(testcluster.NewClaim(1))
	waitUntil(t, func() bool {
		evidence, err := f.api.ListEvidence(t.Context())
		require.NoError(t, err)
		return len(evidence) == 1 && evidence[0].Record.Exclusion.Replica == 2
	})
	f.requireVerifiable("/v1/evidence")
	f.requireVerifiable("/v1/decisions")
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/v1/activity", "").status)
	status, err := f.api.GetCommitteeStatus(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, record.Excluded, status.Replicas[2].Standing)
	require.Equal(t, record.FaultBudget{Limit: 1, Excluded: 1}, status.FaultBudget)

	metrics := string(f.sendRequest(http.MethodGet, "/metrics", "").body)
	for _, expected := range []string{
		`quorate_gateway_requests_total{code="200",route="/v1/claims"} 1`,
		`quorate_gateway_requests_total{code="422",route="/v1/claims/{id}/resolution"} 0`,
		`quorate_gateway_decisions_total{outcome="semantic_commit"} 1`,
		`quorate_gateway_decision_duration_seconds_count 1`,
		`quorate_fault_budget_remaining{committee="0"} 0`,
		`replica="2",standing="excluded"} 1`,
		`quorate_family_baseline{committee="0",family="` + status.Families[0].Name,
		`quorate_replica_divergence{`,
	} {
		require.Contains(t, metrics, expected)
	}
}

func TestListenerRequirements(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	// A gateway that started in spite of a guard would return nil at once.
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for expectedError, options := range map[string]gateway.Options{
		"is already in use":           {ListenAddress: strings.TrimPrefix(f.GatewayURL, "http://")},
		"is not a loopback address":   {ListenAddress: ":0"},
		"missing port":                {ListenAddress: "127.0.0.1"},
		"both a certificate file and": {ListenAddress: "127.0.0.1:0", TLSKeyFile: "key.pem"},
	} {
		require.ErrorContains(t, gateway.Run(cancelled, f.Gateway, options), expectedError)
	}

	edited, editedCluster := *f.Gateway, *f.Config
	edited.Cluster, editedCluster.Policy = &editedCluster, bytes.Replace(f.Config.Policy, []byte("200"), []byte("300"), 1)
	require.ErrorIs(t, gateway.Run(t.Context(), &edited, gateway.Options{ListenAddress: "127.0.0.1:0"}), client.ErrGenesisMismatch)

	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	certificate := certificateSource.TLS.Certificates[0]
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	writePEM := func(blockType string, content []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600))
		return path
	}
	defer f.startSecondGateway(gateway.Options{
		TLSCertificateFile: writePEM("CERTIFICATE", certificate.Certificate[0]), TLSKeyFile: writePEM("PRIVATE KEY", key),
		Logger: slog.New(slog.DiscardHandler),
	}, certificateSource.Client())()
	f.decideClaim(testcluster.NewClaim(1))
}

func TestModelOutageRefusesOnlyNewClaims(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	f := newFixture(t, testcluster.Options{})
	decided := f.decideClaim(newClaim("decided", 1, "text"))
	f.decideClaim(newClaim("aborted", 1, abortNarrative))
	f.failingModelCount.Store(2)
	claimCount := 0
	waitUntil(t, func() bool {
		claimCount++
		_, err := f.api.Submit(t.Context(), testcluster.NewClaim(claimCount))
		return err != nil
	})
	for _, received := range []reply{f.sendRequest(http.MethodPost, "/v1/claims", validClaim), f.sendRequest(http.MethodGet, "/readyz", "")} {
		require.Contains(t, f.requireProblem(received, http.StatusServiceUnavailable, api.CodeUnavailable).Detail, "2 of the 4 replicas of committee 0 can answer")
	}
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/claims/A", ""), http.StatusNotFound, api.CodeNotFound)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/readyz?for=reads", "").status)
	status, err := f.api.GetCommitteeStatus(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, record.FaultBudget{Limit: 1, Unavailable: 2, Remaining: -1}, status.FaultBudget)
	require.False(t, status.Ready)
	require.Equal(t, decided.Decision, f.decideClaim(newClaim("decided", 1, "text")).Decision)
	_, err = f.api.Resolve(t.Context(), newApproval("aborted", 1, 1000), nil)
	require.NoError(t, err)

	f.failingModelCount.Store(0)
	waitUntil(t, func() bool { return f.sendRequest(http.MethodGet, "/readyz", "").status == http.StatusOK })
	require.Equal(t, claim.SemanticCommit, f.decideClaim(newClaim("A", 1, "text")).Decision.Outcome)
}
