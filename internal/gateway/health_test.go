package gateway_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func (f *fixture) waitUntilReady() {
	f.t.Helper()
	waitUntil(f.t, func() bool { return f.sendRequest(http.MethodGet, "/readyz", "").status == http.StatusOK })
}

func (f *fixture) requireDirectoryFailure() {
	f.t.Helper()
	for _, target := range []string{"/readyz", "/readyz?for=reads", "/v1/queue"} {
		require.Contains(f.t, f.requireProblem(f.sendRequest(http.MethodGet, target, ""), http.StatusServiceUnavailable, api.CodeUnavailable).Detail, "cannot read its directory")
	}
}

func TestGatewayWithoutItsDirectoryIsNotReady(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	f.requireProblem(f.sendRequest(http.MethodGet, "/readyz?for=read", ""), http.StatusBadRequest, api.CodeInvalidParameter)
	directory, movedDirectory := f.Gateway.Directory, f.Gateway.Directory+".moved"
	require.NoError(t, os.Rename(directory, movedDirectory))
	f.requireDirectoryFailure()
	require.Error(t, deployment.WriteTrustedCheckpoint(directory, 0, 0, 0, 1, deployment.TrustedCheckpoint{}), "a checkpoint must not recreate the directory")
	require.NoError(t, os.Rename(movedDirectory, directory))
	f.waitUntilReady()

	// Opening a named pipe blocks like a read from a disk that does not answer.
	defer f.startSecondGateway(gateway.Options{Logger: slog.New(slog.DiscardHandler), Client: client.Options{ReadTimeout: 2 * time.Second}}, f.api.HTTPClient)()
	tokenPath := filepath.Join(directory, deployment.TokenFileName)
	require.NoError(t, syscall.Mkfifo(tokenPath+".pipe", 0o600))
	require.NoError(t, os.Rename(tokenPath+".pipe", tokenPath))
	f.requireDirectoryFailure()
	pipe, err := os.OpenFile(tokenPath, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(tokenPath))
	require.NoError(t, os.WriteFile(tokenPath, []byte(f.Token), 0o600))
	require.NoError(t, pipe.Close())
	f.waitUntilReady()
}

func TestDecisionsCountOnceWhateverTheWait(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	for range 3 {
		_, err := f.api.PostClaim(t.Context(), newClaim("A", 1, delayNarrative), 0)
		require.ErrorIs(t, err, client.ErrPending)
	}
	f.releaseModels()
	f.waitForMetric(`quorate_gateway_decisions_total{outcome="semantic_commit"} 1`)
	f.decideClaim(newClaim("A", 1, delayNarrative))
	f.decideClaim(newClaim("B", 1, payNarrativePrefix+"5000"))
	f.decideClaim(newClaim("B~1", 1, denyNarrative))
	f.waitForMetric(`quorate_gateway_decisions_total{outcome="held"} 1`)
	f.waitForMetric(`quorate_gateway_decisions_total{outcome="semantic_commit"} 2`)
}

// issueCertificate writes the files of options, and returns a client that trusts only that certificate.
func issueCertificate(t *testing.T, options gateway.Options, expiry time.Time) *http.Client {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: expiry, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	encoded, roots := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(encoded))
	require.NoError(t, os.WriteFile(options.TLSCertificateFile, encoded, 0o600))
	require.NoError(t, os.WriteFile(options.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
}

func TestGatewayServesARenewedCertificate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	options := gateway.Options{
		TLSCertificateFile: filepath.Join(t.TempDir(), "tls.crt"), TLSKeyFile: filepath.Join(t.TempDir(), "tls.key"), Logger: slog.New(slog.DiscardHandler),
	}
	defer f.startSecondGateway(options, issueCertificate(t, options, time.Unix(5e9, 0)))()
	f.waitForMetric("quorate_gateway_tls_certificate_expiry_timestamp_seconds 5e+09")
	f.api.HTTPClient = issueCertificate(t, options, time.Unix(6e9, 0))
	waitUntil(t, func() bool {
		_, err := f.api.GetStatus(t.Context())
		return err == nil
	})
	f.waitForMetric("quorate_gateway_tls_certificate_expiry_timestamp_seconds 6e+09")
}

func TestTransientErrorsOfAProxyCanBeRetried(t *testing.T) {
	for status, expected := range map[int]error{
		429: client.ErrOverloaded, 408: client.ErrUnavailable, 502: client.ErrUnavailable, 503: client.ErrUnavailable, 504: client.ErrUnavailable,
	} {
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", "7")
			http.Error(writer, "<html>try later</html>", status)
		}))
		_, err := api.NewClient(proxy.URL, "token").PostClaim(t.Context(), testcluster.NewClaim(0), 0)
		proxy.Close()
		var problem *api.Problem
		require.ErrorAs(t, err, &problem, status)
		require.ErrorIs(t, err, expected, status)
		require.Equal(t, 7*time.Second, problem.RetryAfter)
	}
}
