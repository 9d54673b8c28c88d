package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

const validResolution = `{"expected_sequence":1,"verdict":"approve","payout_cents":1000,"reason_codes":["COVERED_LOSS"],"note":"text"}`

func newApproval(claimID string, expectedSequence uint64, payoutCents int64) record.ResolutionRequest {
	return record.ResolutionRequest{
		ClaimID: claimID, ExpectedSequence: expectedSequence, Verdict: claim.Approve, PayoutCents: payoutCents, ReasonCodes: []string{"COVERED_LOSS"},
	}
}

// listQueuedIDs reads the review queue in pages of one item.
func (f *fixture) listQueuedIDs(causes ...string) (claimIDs []string) {
	f.t.Helper()
	for cursor := ""; ; {
		page, err := f.api.ReadQueue(f.t.Context(), cursor, 1, causes...)
		require.NoError(f.t, err)
		if len(page.Items) == 0 {
			require.Len(f.t, claimIDs, int(page.Total))
			return claimIDs
		}
		claimIDs, cursor = append(claimIDs, page.Items[0].ClaimID), page.Cursor
	}
}

func TestResolutionsEmptyTheQueue(t *testing.T) {
	f := newFixture(t, testcluster.Options{IsReal: true})
	f.decideClaim(newClaim("aborted", 1, abortNarrative))
	f.decideClaim(newClaim("unpriced", 1, approveVerdictNarrative))
	f.decideClaim(newClaim("denied", 1, denyVerdictNarrative))
	f.decideClaim(newClaim("paid", 1, payNarrativePrefix+"5000"))
	postResolution := func(claimID, body string) reply {
		return f.sendRequest(http.MethodPost, "/v1/claims/"+claimID+"/resolution", body)
	}
	oversized := postResolution("aborted", strings.Replace(validResolution, "text", strings.Repeat("x", 140_000), 1))
	require.Contains(t, f.requireProblem(oversized, http.StatusRequestEntityTooLarge, api.CodeClaimTooLarge).Detail, "note exceeds 4096")

	for _, test := range []struct{ substring, replacement, expectedField string }{
		{`"expected_sequence":1,`, ``, "expected_sequence"},
		{`:1,`, `:-1,`, "expected_sequence"},
		{`"approve"`, `"maybe"`, "verdict"},
		{`"payout_cents":1000,`, ``, "payout_cents"},
		{`1000`, `10.5`, "payout_cents"},
		{`1000`, `-1`, "payout_cents"},
		{`["COVERED_LOSS"]`, `[1]`, "reason_codes"},
		{`"note"`, `"notes"`, "notes"},
		{`text`, strings.Repeat("x", record.MaxNoteBytes+1), "note"},
		{`"note":"text"`, `"claim":` + validClaim, "claim.claim_id"},
		{`"note":"text"`, `"action":"keep"`, "action"},
		{`"note":"text"`, `"action":"pay"`, "action"},
		{`"note":"text"`, `"allow_decrease":1`, "allow_decrease"},
		{`}`, ``, "body"},
		{validResolution, `[]`, "body"},
	} {
		received := postResolution("aborted", strings.Replace(validResolution, test.substring, test.replacement, 1))
		require.Equal(t, test.expectedField, f.requireProblem(received, http.StatusBadRequest, api.CodeInvalidResolution).Field)
	}
	f.requireProblem(postResolution("unknown", validResolution), http.StatusNotFound, api.CodeNotFound)
	f.requireProblem(postResolution("aborted", strings.Replace(validResolution, ":1,", ":2,", 1)), http.StatusConflict, client.CodeStaleSequence)
	excessive := postResolution("aborted", strings.Replace(validResolution, "1000", "9000000", 1))
	require.Contains(t, f.requireProblem(excessive, http.StatusUnprocessableEntity, api.CodeFailedCheck).Detail, "payout_within_coverage")

	f.StopGateway()
	f.StartGateway()
	require.Equal(t, []string{"aborted", "unpriced"}, f.listQueuedIDs())
	require.Equal(t, []string{"unpriced"}, f.listQueuedIDs("verdict_commit", "contested"))
	f.requireVerifiable("/v1/queue")

	first, err := f.api.Resolve(t.Context(), newApproval("aborted", 1, 1000), nil)
	require.NoError(t, err)
	require.NoError(t, f.verifier.VerifyEvent(first))
	require.Equal(t, deployment.DefaultTokenName, first.Record.Resolution.Submitter.TokenName)
	repeated, err := f.NewClient().Resolve(t.Context(), newApproval("aborted", 1, 1000), nil)
	require.NoError(t, err)
	require.Equal(t, first.Certificate.Record, repeated.Certificate.Record)
	f.requireProblem(postResolution("aborted", strings.Replace(validResolution, "1000", "2000", 1)), http.StatusConflict, client.CodeStaleSequence)
	f.requireConflict(newClaim("aborted", 2, "text"), client.CodeResolved)

	_, err = f.api.Submit(t.Context(), newClaim("unpriced~1", 1, delayNarrative))
	require.NoError(t, err)
	f.requireProblem(postResolution("unpriced", validResolution), http.StatusConflict, client.CodeStaleSequence)
	f.releaseModels()
	require.Equal(t, claim.EarlierDissent, f.decideClaim(newClaim("unpriced~1", 1, delayNarrative)).Decision.Hold)
	require.Equal(t, []string{"unpriced~1"}, f.listQueuedIDs("earlier_dissent"))
	require.Equal(t, http.StatusOK, postResolution("unpriced~1", `{"expected_sequence":2,"action":"accept"}`).status)
	f.requireVerifiable("/v1/claims/unpriced~1")
	require.Empty(t, f.listQueuedIDs())

	appeal, err := f.api.Resolve(t.Context(), newApproval("paid~appeal", 1, 7000), newClaim("paid~appeal", 1, "text"))
	require.NoError(t, err)
	var overturn *client.OverturnError
	_, err = f.api.Get(t.Context(), "paid~appeal")
	require.ErrorAs(t, err, &overturn)
	require.Equal(t, appeal.Record, overturn.Resolution.Record)
	f.requireVerifiable("/v1/claims/paid~appeal")
	for claimID, expected := range map[string]string{"aborted": `abort "" 1000 2`, "paid": `semantic_commit "paid~appeal" 7000 2`} {
		latest, err := f.api.GetLatestState(t.Context(), claimID)
		require.NoError(t, err)
		require.Equal(t, expected, fmt.Sprintf("%s %q %d %d", latest.Decision.Outcome, latest.SupersededBy, latest.OwedCents, latest.Sequence))
		result, err := f.api.Get(t.Context(), claimID)
		require.NoError(t, err)
		require.Equal(t, latest.SupersededBy, result.SupersededBy)
		if claimID == "aborted" {
			require.Equal(t, first.Record, result.Resolution.Record)
		} else {
			require.Nil(t, result.Resolution, "the resolution is that of another claim ID")
		}
		f.requireVerifiable("/v1/claims/" + claimID)
		history, err := f.api.GetFullHistory(t.Context(), claimID)
		require.NoError(t, err)
		require.Equal(t, latest.Resolution.Record, history.Resolutions[0].Record)
		f.requireVerifiable("/v1/claims/" + claimID + "/latest")
		f.requireVerifiable("/v1/claims/" + claimID + "/history")
	}
}

func TestResolutionOfAnAmendmentSetsTheTotalOfItsHistory(t *testing.T) {
	f := newFixture(t, testcluster.Options{IsReal: true})
	f.decideClaim(newClaim("A", 1, payNarrativePrefix+"5000"))
	f.decideClaim(newClaim("A~1", 1, abortNarrative))
	requireOwedAfter := func(request record.ResolutionRequest, expectedCents int64) {
		_, err := f.api.Resolve(t.Context(), request, nil)
		require.NoError(t, err)
		latest, err := f.api.GetLatestState(t.Context(), "A")
		require.NoError(t, err)
		require.Equal(t, expectedCents, latest.OwedCents)
	}
	requireOwedAfter(newApproval("A~1", 2, 5000), 5000)
	f.decideClaim(newClaim("A~2", 1, abortNarrative))
	lowering := f.sendRequest(http.MethodPost, "/v1/claims/A~2/resolution", strings.Replace(validResolution, ":1,", ":4,", 1))
	f.requireProblem(lowering, http.StatusConflict, client.CodePayoutDecrease)
	requireOwedAfter(record.ResolutionRequest{
		ClaimID: "A~2", ExpectedSequence: 4, Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}, AllowDecrease: true,
	}, 0)
	require.Equal(t, claim.FollowsResolution, f.decideClaim(newClaim("A~again", 1, payNarrativePrefix+"5000")).Decision.Hold)
	requireOwedAfter(record.ResolutionRequest{ClaimID: "A~again", ExpectedSequence: 6, Action: record.KeepTotal}, 0)
}
