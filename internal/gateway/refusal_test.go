package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/internal/testutil/uploadtest"
)

func TestRefusalReachesAClientThatIsStillUploading(t *testing.T) {
	selection.SkipUnlessSelectedOrRace(t)
	f := newFixture(t, testcluster.Options{})
	for _, test := range []struct {
		method, target, token string
		maxBytes              int
		expectedStatus        int
		expectedCode          string
	}{
		{http.MethodPost, "/v1/claims", f.Token, claim.MaxRetryBytes, http.StatusRequestEntityTooLarge, api.CodeClaimTooLarge},
		{http.MethodPost, "/v1/amendments", f.Token, api.MaxAmendmentsBytes, http.StatusRequestEntityTooLarge, api.CodeClaimTooLarge},
		{http.MethodPost, "/v1/claims", "wrong", 0, http.StatusUnauthorized, api.CodeUnauthorized},
		{http.MethodPost, "/v1/claims?wait=60", f.Token, 0, http.StatusBadRequest, api.CodeInvalidParameter},
		{http.MethodPost, "/v1/claim", f.Token, 0, http.StatusNotFound, api.CodeUnknownRoute},
		{http.MethodPut, "/v1/claims", f.Token, 0, http.StatusMethodNotAllowed, api.CodeMethodNotAllowed},
	} {
		t.Run(fmt.Sprint(test.expectedStatus, test.target), func(t *testing.T) {
			request, err := http.NewRequest(test.method, f.GatewayURL+test.target, nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+test.token)
			uploadtest.RequireRefusal(t, request, test.maxBytes, test.expectedStatus, `"code":"`+test.expectedCode+`"`)
		})
	}
	t.Run("monitoring address of a node", func(t *testing.T) {
		request, err := http.NewRequest(http.MethodPost, "http://"+f.Nodes[0].MetricsAddress+"/metrics", nil)
		require.NoError(t, err)
		uploadtest.RequireRefusal(t, request, 0, http.StatusMethodNotAllowed, "Method Not Allowed")
	})
}
