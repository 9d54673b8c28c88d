package gateway_test

import (
	"bytes"
	"encoding/csv"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/client/report"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/gateway/accesslog"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/record"
)

func (f *fixture) listClaimIDs(query string) (claimIDs []string) {
	f.t.Helper()
	parameters, err := url.ParseQuery(query)
	require.NoError(f.t, err)
	page, err := f.api.ListClaims(f.t.Context(), parameters)
	require.NoError(f.t, err)
	for _, listed := range page.Claims {
		claimIDs = append(claimIDs, listed.ClaimID)
	}
	return claimIDs
}

func TestReportsReviewsAndTimelines(t *testing.T) {
	f := newFixture(t, testcluster.Options{})
	for _, subject := range []*claim.Claim{newClaim("001", 1, payNarrativePrefix+"5000"), newClaim("B", 1, denyNarrative), newClaim("C", 1, splitNarrative)} {
		f.decideClaim(subject)
	}

	require.Equal(t, []string{"001", "B", "C"}, f.listClaimIDs("since=2020-01-01&time_zone=Asia/Tokyo"))
	require.Equal(t, []string{"C"}, f.listClaimIDs("outcome=abort,resolution&hold=none"))
	require.Equal(t, []string{"001"}, f.listClaimIDs("min_payout_cents=1"))
	require.Empty(t, f.listClaimIDs("until=2020-01-01"))
	for target, field := range map[string]string{
		"reports/claims?hold=x": "hold", "reports/claims?missing_replica=-1": "missing_replica", "reports/claims?min_payout_cents=2&max_payout_cents=1": "max_payout_cents",
		"reports/claims?format=csv&limit=1": "limit", "reports/payments?time_zone=Mars": "time_zone", "reports/tokens?since=2027-01-01T00:00:01Z": "since",
		"reports/errors?by=week": "by", "sample?rate=NaN": "rate", "sample?until=yesterday": "until",
	} {
		require.Equal(t, field, f.requireProblem(f.sendRequest(http.MethodGet, "/v1/"+target, ""), http.StatusBadRequest, api.CodeInvalidParameter).Field)
	}
	download := f.sendRequest(http.MethodGet, "/v1/reports/claims?format=csv", "")
	rows, err := csv.NewReader(bytes.NewReader(download.body)).ReadAll()
	require.NoError(t, err)
	require.Equal(t, []string{"'001", "50.00"}, []string{rows[1][1], rows[1][7]})
	require.Len(t, rows, 4)

	// Nothing that a reviewer receives depends on the answer of a commit.
	reviewer := api.NewClient(f.GatewayURL, f.addToken("reviewer", deployment.ScopeReview))
	reviewer.HTTPClient.Transport = f
	sample, err := reviewer.DrawSample(t.Context(), nil)
	require.NoError(t, err)
	require.Len(t, sample.Claims, 2)
	blind, err := reviewer.GetBlindClaim(t.Context(), "B")
	require.NoError(t, err)
	require.Equal(t, denyNarrative, blind.Claim.Narrative)
	for _, claimID := range []string{"001", "C", "unknown"} {
		require.Equal(t, http.StatusNoContent, f.sendRequest(http.MethodGet, "/v1/claims/"+claimID+"/blind?erasure_only=true", "").status)
	}
	accessLog, err := os.ReadFile(filepath.Join(f.Gateway.Directory, accesslog.FileName))
	require.NoError(t, err)
	require.Regexp(t, `"reader":"reviewer".*"claim_ids":\["B"\]`, string(accessLog))
	require.Equal(t, 1, bytes.Count(accessLog, []byte("\n")), "erasure_only returns no narrative")
	_, err = reviewer.Get(t.Context(), "B")
	require.ErrorIs(t, err, api.ErrForbidden)

	denial := record.ReviewAnswer{Verdict: claim.Deny}
	for _, claimID := range []string{"C", "unknown"} {
		_, err = reviewer.SubmitReview(t.Context(), claimID, denial)
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	for _, body := range []string{`{"verdict":"approve"}`, `{"verdict":"deny","note":"x"}`, `{"verdict":"approve","payout_cents":9999999999}`, strings.Repeat(" ", 2000)} {
		f.requireProblem(f.sendRequest(http.MethodPost, "/v1/claims/001/review", body), http.StatusBadRequest, api.CodeInvalidReview)
	}
	for _, claimID := range []string{"001", "B", "001"} {
		event, err := reviewer.SubmitReview(t.Context(), claimID, denial)
		require.NoError(t, err)
		require.Nil(t, event, "the record says whether the review agrees")
		event, err = f.api.SubmitReview(t.Context(), claimID, denial)
		require.NoError(t, err)
		require.Equal(t, "reviewer", event.Record.Review.Submitter.TokenName)
		require.NoError(t, f.verifier.VerifyEvent(event))
		require.Equal(t, claimID == "B", event.Record.Review.Agrees)
	}
	f.requireProblem(f.sendRequest(http.MethodPost, "/v1/claims/B/review", `{"verdict":"approve","payout_cents":1}`), http.StatusConflict, client.CodeAlreadyReviewed)
	requireErrors := func(reviewedCount, overpaidCents float64) {
		estimates, err := f.api.EstimateErrors(t.Context(), nil)
		require.NoError(t, err)
		require.NotEmpty(t, estimates.Estimates[1].Family)
		for _, estimate := range estimates.Estimates[:2] {
			require.Equal(t, []float64{reviewedCount, 1, overpaidCents}, []float64{float64(estimate.ReviewedCount), float64(estimate.WrongCount), *estimate.OverpaidCents.Estimate})
		}
	}
	requireErrors(2, 5000)
	require.Empty(t, f.decideClaim(newClaim("001~1", 1, payNarrativePrefix+"6000")).Decision.Hold)
	require.Equal(t, []string{"001"}, f.listClaimIDs("review=differs"))
	amendment := string(f.sendRequest(http.MethodGet, "/v1/claims/001~1/blind", "").body)
	require.Contains(t, amendment, `"previous":{"loss_date"`)
	require.NotContains(t, amendment, `"owed_cents":5000`, "that is the payout of the original, which may be in the sample too")

	_, err = reviewer.SubmitReview(t.Context(), "001~1", record.ReviewAnswer{Verdict: claim.Approve, PayoutCents: 6000})
	require.NoError(t, err)
	requireErrors(3, 0) // The amendment has replaced the wrong total by a right one.
	payments, err := f.api.SumPayments(t.Context(), url.Values{"by": {"month"}})
	require.NoError(t, err)
	require.Equal(t, report.PaymentReport{Simulated: true, Periods: []report.PaymentSum{
		{Period: payments.Periods[0].Period, DecisionCount: 4, IncreaseCount: 2, IncreaseCents: 6000, NetCents: 6000},
	}}, payments)

	f.StopNode(3)
	decided := f.decideClaim(newClaim("D", 1, "The simulated models answer this claim, and report their tokens.")).Decision
	require.Contains(t, f.listClaimIDs("missing_replica=3"), "D")
	timeline, err := f.api.GetTimeline(t.Context(), "D", 1)
	require.NoError(t, err)
	require.Equal(t, []int{3}, timeline.Certified.MissingReplicas)
	require.Contains(t, timeline.Certified.DecisionWait, "replica 3")
	require.Len(t, timeline.Certified.Ballots, 3)
	require.WithinRange(t, timeline.Certified.Ballots[2].Time, timeline.Certified.AdmissionTime, decided.Time)
	require.Positive(t, timeline.Reported.Ballots[0].PromptTokens)
	require.NotZero(t, timeline.Reported.Ballots[0].Time)
}

func TestReviewNeedsRulesVersion5(t *testing.T) {
	f := newFixture(t, testcluster.Options{ConfigureCluster: func(config *cluster.Config) { config.RulesVersion = 4 }})
	f.decideClaim(newClaim("A", 1, denyNarrative))
	f.requireProblem(f.sendRequest(http.MethodPost, "/v1/claims/A/review", `{"verdict":"deny"}`), http.StatusConflict, client.CodeRulesInactive)
	require.Equal(t, []string{"A"}, f.listClaimIDs(""))
	timeline, err := f.api.GetTimeline(t.Context(), "A", 0)
	require.NoError(t, err)
	require.Zero(t, timeline.Certified.AdmissionTime)
	require.Equal(t, timeline.Certified.DecisionTime, timeline.Certified.EffectTime)
}

func TestDateStartsAtItsFirstInstant(t *testing.T) {
	// In Santiago, the clocks went from 24:00 on 2 September 2023 to 01:00.
	calendar, err := api.ParseCalendar(url.Values{"since": {"2023-09-02"}, "until": {"2023-09-03"}, "time_zone": {"America/Santiago"}})
	require.NoError(t, err)
	require.Equal(t, []string{"2023-09-02T00:00:00-04:00", "2023-09-03T01:00:00-03:00"}, []string{calendar.Since.Format(time.RFC3339), calendar.Until.Format(time.RFC3339)})
}
