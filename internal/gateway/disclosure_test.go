package gateway_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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

func TestResolutionOfAnotherTokenNeedsTheReadScope(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{})
	f.decideClaim(newClaim("A", 1, payNarrativePrefix+"5000"))
	f.decideClaim(newClaim("A~1", 1, denyNarrative))
	acceptDecision := func(secret string) reply {
		return f.sendWithAuthorization("Bearer "+secret, http.MethodPost, "/v1/claims/A~1/resolution", strings.NewReader(`{"expected_sequence":2,"action":"accept"}`))
	}
	authorSecret := f.addToken("ada", deployment.ScopeResolve)
	for _, secret := range []string{authorSecret, authorSecret, f.Token} {
		require.Equal(t, http.StatusOK, acceptDecision(secret).status)
	}
	f.requireProblem(acceptDecision(f.addToken("bob", deployment.ScopeResolve)), http.StatusConflict, client.CodeStaleSequence)

	f.decideClaim(newClaim("A~2", 1, denyNarrative))
	auditor := "Bearer " + f.addToken("auditor", deployment.ScopeAudit)
	require.Equal(t, http.StatusOK, f.sendWithAuthorization(auditor, http.MethodGet, "/v1/claims/A~1/audit", nil).status)
	f.requireProblem(f.sendWithAuthorization(auditor, http.MethodGet, "/v1/claims/A~2/audit", nil), http.StatusForbidden, api.CodeForbidden)
	f.requireVerifiable("/v1/claims/A~2/audit")
}

func TestExposedTLSKeyAndInvalidTimeOffsetAreRefused(t *testing.T) {
	selection.SkipUnlessSelected(t)
	f := newFixture(t, testcluster.Options{})
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/export?since=2027-01-01T00:00:00%2B24:00", ""), http.StatusBadRequest, api.CodeInvalidParameter)

	options := gateway.Options{ListenAddress: "127.0.0.1:0", TLSCertificateFile: filepath.Join(t.TempDir(), "tls.crt"), TLSKeyFile: filepath.Join(t.TempDir(), "tls.key")}
	issueCertificate(t, options, time.Unix(5e9, 0))
	require.NoError(t, os.Chmod(options.TLSKeyFile, 0o644))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, gateway.Run(ctx, f.Gateway, options), "chmod 600")
}
