package gateway_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestTrialPaymentsOweNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{})
	f.decideClaim(newClaim("A", 1, payNarrativePrefix+"1000"))
	f.decideClaim(newClaim("DENIED", 1, denyNarrative))
	f.decideClaim(newClaim("A~1", 1, payNarrativePrefix+"3000"))
	f.decideClaim(newClaim("A~2", 1, payNarrativePrefix+"2000")) // The decrease is held.

	// With one record in a page, each previous total needs a read of the history.
	var changes []string
	for cursor := ""; ; {
		page, err := f.api.ReadTrialPayments(t.Context(), cursor, 1, 0)
		require.NoError(t, err)
		for _, payment := range page.TrialPayments {
			changes = append(changes, fmt.Sprint(payment.ClaimID, " ", payment.PreviousTrialCents, payment.TrialCents))
		}
		if page.Cursor == cursor {
			break
		}
		cursor = page.Cursor
	}
	require.Equal(t, []string{"A 0 1000", "A 1000 3000"}, changes)

	realPage, err := f.api.ReadPayments(t.Context(), "", 100, 0)
	require.NoError(t, err)
	require.Empty(t, realPage.Payments)
	body := f.sendRequest(http.MethodGet, "/v1/trial/payments", "").body
	require.NotContains(t, string(body), `"payments"`)
	require.NotContains(t, string(body), `owed_cents"`)
	description, err := f.verifier.VerifyDocument(body)
	require.NoError(t, err)
	require.Contains(t, description, "valid trial payment")

	_, err = f.verifier.VerifyDocument(bytes.ReplaceAll(body, []byte(`"trial_cents":3000`), []byte(`"trial_cents":3001`)))
	require.ErrorContains(t, err, "trial_cents 3001 does not follow")
	renamed := bytes.ReplaceAll(bytes.ReplaceAll(body, []byte("trial_cents"), []byte("owed_cents")), []byte("trial_payments"), []byte("payments"))
	_, err = f.verifier.VerifyDocument(renamed)
	require.ErrorContains(t, err, "owed_cents 1000 does not follow")
}

func TestRealClusterHasNoTrialPayments(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.Options{IsReal: true})
	f.decideClaim(newClaim("A", 1, payNarrativePrefix+"1000"))
	f.requireProblem(f.sendRequest(http.MethodGet, "/v1/trial/payments", ""), http.StatusNotFound, api.CodeNotFound)

	body := f.sendRequest(http.MethodGet, "/v1/payments?wait=45s", "").body
	renamed := bytes.ReplaceAll(bytes.ReplaceAll(body, []byte("owed_cents"), []byte("trial_cents")), []byte(`"payments"`), []byte(`"trial_payments"`))
	_, err := f.verifier.VerifyDocument(renamed)
	require.ErrorContains(t, err, "of a simulated cluster")
}
