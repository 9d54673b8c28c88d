package gateway_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
)

func TestAmendmentsAreAdmittedInOrderUpToTheFirstRefusal(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	var amendments []*claim.Claim
	for index := range 40 {
		amendments = append(amendments, newClaim(fmt.Sprint("A~", index), 1, "text"))
	}
	requireRefusal := func(subjects []*claim.Claim, expectedCount int, expectedCode string) {
		admittedCount, err := f.api.PostAmendments(t.Context(), subjects)
		conflict, isConflict := errors.AsType[*client.ConflictError](err)
		require.True(t, isConflict, "%v", err)
		require.Equal(t, expectedCode, conflict.Code)
		require.Equal(t, expectedCount, admittedCount)
	}
	requireRefusal(amendments, 0, client.CodeUnknownOriginal)
	f.decideClaim(newClaim("A", 1, "text"))
	f.decideClaim(amendments[0])

	// The first conflicts with a decided claim, and the second with one in its own request.
	requireRefusal([]*claim.Claim{amendments[1], newClaim("A~0", 1, "other"), newClaim("A~skipped", 1, "text")}, 1, client.CodeContentConflict)
	requireRefusal([]*claim.Claim{amendments[2], newClaim("A~2", 1, "other"), newClaim("A~skipped", 1, "text")}, 1, client.CodeContentConflict)
	for range 2 {
		admittedCount, err := f.api.PostAmendments(t.Context(), amendments)
		require.NoError(t, err)
		require.Len(t, amendments, admittedCount)
	}

	f.decideClaim(amendments[len(amendments)-1])
	history, err := f.api.GetHistory(t.Context(), "A")
	require.NoError(t, err)
	require.Len(t, history, 1+len(amendments))
	for index, amendment := range amendments {
		require.Equal(t, amendment.ID, history[1+index].Decision.ClaimID)
	}
}

func TestInvalidAmendmentsAdmitNothing(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	f.decideClaim(newClaim("A", 1, "text"))
	formatLine := func(claimID string, attempt int) string {
		return string(newClaim(claimID, attempt, "text").Encode()) + "\r\n"
	}
	validLine := formatLine("A~1", 1)
	for body, expectedDetail := range map[string]string{
		"\n":                             "no claim",
		validLine + "\n{":                "line 3",
		validLine + formatLine("B~1", 1): "one original",
		validLine + formatLine("A", 1):   "one original",
		validLine + formatLine("A~2", 2): "attempt",
	} {
		problem := f.requireProblem(f.sendRequest(http.MethodPost, "/v1/amendments", body), http.StatusBadRequest, api.CodeInvalidClaim)
		require.Contains(t, problem.Detail, expectedDetail)
	}
	received := f.sendRequest(http.MethodPost, "/v1/amendments", strings.Repeat(validLine, api.MaxAmendmentCount+1))
	f.requireProblem(received, http.StatusRequestEntityTooLarge, api.CodeClaimTooLarge)
	_, err := f.api.Get(t.Context(), "A~1")
	require.ErrorIs(t, err, client.ErrNotFound)
}
