package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestAmendmentsWaitForTheUploadOfTheirNamedPredecessor(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	upload := f.startClaimRequest(f.Token, "A", 0)
	var requests errgroup.Group
	for _, pair := range [][2]string{{"A~2", "A~1"}, {"A~1", "A"}} {
		requests.Go(func() error {
			ctx := client.WithSubmitOptions(t.Context(), client.SubmitOptions{PredecessorID: pair[1], IsBulk: true})
			_, err := f.api.Decide(ctx, newClaim(pair[0], 1, denyNarrative))
			return err
		})
		time.Sleep(200 * time.Millisecond)
	}
	_, err := upload.Write(newClaim("A", 1, denyNarrative).Encode())
	require.NoError(t, err)
	f.requireStatus(upload, http.StatusOK)
	require.NoError(t, requests.Wait())
	latest, err := f.api.GetLatest(t.Context(), "A")
	require.NoError(t, err)
	require.Equal(t, "A~2", latest.Decision.ClaimID)

	for query, claimID := range map[string]string{"predecessor=B": "A~3", "predecessor=A~3": "A~3", "predecessor=": "A~3", "predecessor=A~%0A": "A~3", "predecessor=A~1": "A", "bulk=yes": "B"} {
		f.requireProblem(f.sendRequest(http.MethodPost, "/v1/claims?"+query, string(newClaim(claimID, 1, denyNarrative).Encode())), http.StatusBadRequest, api.CodeInvalidParameter)
	}
}
