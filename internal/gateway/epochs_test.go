package gateway_test

import (
	"io"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

// readWithoutEpochs returns the body of a GET that prefers api.OmitEpochs.
func (f *fixture) readWithoutEpochs(target string) string {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.GatewayURL+target, nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.Token)
	request.Header.Set(api.PreferHeader, "wait=5, "+api.OmitEpochs)
	response, err := f.api.HTTPClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	require.Equal(f.t, http.StatusOK, response.StatusCode, "%s: %s", target, body)
	require.Equal(f.t, api.OmitEpochs, response.Header.Get(api.PreferenceAppliedHeader))
	return string(body)
}

func TestResponsesOmitTheEpochsOnRequest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	session, err := admin.Open(deployment.GetAdminDirectory(f.Directory), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer session.Close()
	// The client of the API extends its cache after each epoch.
	for index, family := range []string{"x", "y"} {
		f.ChangeMembership(session, cluster.Change{Action: cluster.SetFamily, Replica: 1, Family: family})
		require.Len(t, f.decideClaim(newClaim("PAID-"+family, 1, payNarrativePrefix+"1000")).Certificate.Epochs, index+1)
	}
	f.decideClaim(newClaim("ABORTED", 1, splitNarrative))
	payments, err := f.api.ReadTrialPayments(t.Context(), "", 0, time.Minute)
	require.NoError(t, err)
	require.NotEmpty(t, payments.TrialPayments)

	for _, target := range []string{
		"/v1/decisions", "/v1/trial/payments", "/v1/queue", "/v1/claims/PAID-y", "/v1/claims/PAID-y/latest", "/v1/claims/PAID-y/history", "/v1/claims/PAID-y/audit",
	} {
		body := f.readWithoutEpochs(target)
		require.Contains(t, body, `"inclusion_proof"`, target)
		require.NotContains(t, body, `"epochs"`, target)
	}
	f.requireVerifiable("/v1/claims/PAID-y")
	feed, err := f.api.ReadFeed(t.Context(), "", 0)
	require.NoError(t, err)
	require.Len(t, feed.Results, 3)
	for _, result := range feed.Results {
		require.NoError(t, f.verifier.VerifyResult(&result))
	}

	for after, expectedCount := range map[string]int{"0": 2, "1": 1, "2": 0, "9": 0} {
		var page client.EpochPage
		require.NoError(t, json.Unmarshal([]byte(f.readWithoutEpochs("/v1/epochs?after="+after)), &page))
		require.Len(t, page.Certificates, expectedCount, after)
	}
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/epochs?committee=1", ""), http.StatusBadRequest, api.CodeInvalidParameter)
}
