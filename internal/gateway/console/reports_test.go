package console_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

func TestReportsAndBlindReviewsInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 2)
	s.decideClaim("007", claim.SemanticCommit)
	s.decideClaim("LOWER", claim.SemanticCommit)
	s.decideClaim("DISPUTED", claim.Abort)
	tokens, err := deployment.OpenTokenStore(s.cluster.Gateway.Directory)
	require.NoError(t, err)
	secret, err := tokens.AddToken(deployment.Token{Name: "reviewer", Scopes: []deployment.Scope{deployment.ScopeReview}}, false)
	require.NoError(t, err)

	s.submitForm("#sign-in", secret)
	s.waitForScript(`document.querySelectorAll("#sample td a").length === 2`)
	require.Empty(t, s.readTexts(".banner"))
	s.checkBothWidths("review-sample")
	claimIDs := s.readTexts("#sample td a")
	s.clickElement("#sample td a")
	for _, claimID := range claimIDs {
		s.waitForTexts("main h1", claimID)
		s.checkBothWidths("review-claim")
		require.NotRegexp(t, `4,000|2,500\.00|COVERED_LOSS`, s.readTexts("main")[0], "the page shows an answer")
		s.fillInput("verdict", "approve")
		s.fillInput("payout", "2,50")
		s.clickElement("#submit-review")
		s.waitForTexts("#review-error", "The total payout must be an amount such as 2,500.75.")
		s.fillInput("payout", "2,500")
		s.clickElement("#submit-review")
		s.waitForTexts("#confirmation", "Your review of "+claimID+" is recorded.")
	}
	s.waitForTexts("#sample .empty", "No commit of this sample lacks a review.")

	s.clickElement("#sign-out")
	s.submitForm("#sign-in", s.cluster.Token)
	s.evaluateScript(`location.hash = "#/reports/errors"`)
	s.waitForTexts("#report tbody tr:first-child strong", "The commits", "50.00%", "$1,500", "$0")
	s.checkBothWidths("report-errors")
	s.evaluateScript(`location.hash = "#/reports/payments?by=month"`)
	s.waitForTexts("#report td strong", "$6,500.00")
	s.checkBothWidths("report-payments")

	s.evaluateScript(`location.hash = "#/reports"`)
	s.waitForScript(`document.querySelectorAll("#report td a").length === 3`)
	s.checkBothWidths("report-claims")
	s.fillInput("min_payout", "much")
	s.clickElement("#filters button")
	s.waitForTexts("#refusal", `"Payout from" must be an amount such as 2,500.75.`)
	s.fillInput("min_payout", "$3,000")
	s.fillInput("review", "differs")
	s.fillInput("last", "2999-12-31")
	s.clickElement("#filters button")
	s.waitForTexts("#report td a", "007")
	lines := strings.Split(string(s.downloadFile("#download-csv")), "\r\n")
	require.Len(t, lines, 3)
	require.True(t, strings.HasPrefix(lines[0], "\uFEFFtime,"))
	require.Contains(t, lines[1], ",'007,1,semantic_commit,")

	s.clickElement("#report td a")
	s.waitForScript(`document.querySelector("#timeline")?.textContent.includes("The commit took effect at once.") === true`)
	s.checkBothWidths("timeline")
	require.Empty(t, s.listErrors())
}

// A reviewer cannot judge an erased claim, so it stays at the top of the sample.
func TestTheNextReviewFollowsASkippedClaimInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	for _, claimID := range []string{"A", "B", "C"} {
		s.decideClaim(claimID, claim.SemanticCommit)
	}
	s.submitForm("#sign-in", s.cluster.Token)
	s.evaluateScript(`location.hash = "#/reviews"`)
	s.waitForScript(`document.querySelectorAll("#sample td a").length === 3`)
	claimIDs := s.readTexts("#sample td a")
	s.clickElement("#sample tr:nth-child(2) td a")
	for _, claimID := range claimIDs[1:] {
		s.waitForScript(`document.querySelector("#submit-review") !== null`)
		require.Equal(t, []string{claimID}, s.readTexts("main h1"))
		s.fillInput("verdict", "deny")
		s.clickElement("#submit-review")
		s.waitForTexts("#confirmation", "Your review of "+claimID+" is recorded.")
	}
	s.waitForTexts("#sample td a", claimIDs[0])
}

func TestThePaymentsOfTheListedClaimsAddUpInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decidePaidClaim("PL-1")
	s.decideClaim("PL-1~LOWER", claim.SemanticCommit)
	s.applyAction("PL-1~LOWER", record.KeepTotal)
	s.decidePaidClaim("PL-2")
	s.decideClaim("PL-2~LOWER", claim.SemanticCommit)
	s.applyAction("PL-2~LOWER", record.AcceptDecision)
	_, err := chromedp.Call(s.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: "Asia/Tokyo"})
	require.NoError(t, err)
	s.runActions(chromedp.Reload())
	s.submitForm("#sign-in", s.cluster.Token)
	s.evaluateScript(`location.hash = "#/reports"`)
	s.waitForTexts(`#report [data-heading="Decision"], #report [data-heading="Payment"] strong`,
		"Approve $4,000.00", "$4,000.00", "Proposed: Approve $2,500.00", "Keep $4,000.00", "$0.00",
		"Approve $4,000.00", "$4,000.00", "Proposed: Approve $2,500.00", "Approve $2,500.00", "-$1,500.00")
	requireVisibleCells := func() {
		require.Equal(t, true, s.evaluateScript(`[...document.querySelectorAll("#report td")].every((cell) => cell.getBoundingClientRect().right <= innerWidth)`))
	}
	s.checkAtEachWidth("report-claims", requireVisibleCells)

	rows, err := csv.NewReader(bytes.NewReader(s.downloadFile("#download-csv"))).ReadAll()
	require.NoError(t, err)
	getCell := func(rowIndex int, heading string) string { return rows[rowIndex][slices.Index(rows[0], heading)] }
	require.Equal(t, []string{"PL-1", "auto", "-1500.00"}, []string{getCell(1, "claim_id"), getCell(1, "coverage_type"), getCell(6, "payment_dollars")})
	require.True(t, strings.HasSuffix(rows[1][0], "+09:00"), rows[1][0])

	s.evaluateScript(`location.hash = "#/reports/payments?by=month"`)
	s.waitForScript(`document.querySelector('#report [data-heading="Net"]') !== null`)
	s.checkAtEachWidth("report-payments", requireVisibleCells)
	require.Empty(t, s.listErrors())
}

func TestRefusalsUseDollarsAndTheLabelsOfTheFormInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.submitForm("#sign-in", s.cluster.Token)
	for _, example := range [][2]string{
		{"#/reports?min_payout=20&max_payout=10.50", `"Payout to": $10.50 is below the minimum of $20.00.`},
		{"#/reports?min_claimed=200000000000", `"Claimed from": $200,000,000,000.00 is not an amount from $0.00 to $100,000,000,000.00.`},
		{"#/reports/payments?first=2027-01-05&last=2027-01-01", `"Last day" must not be before "First day".`},
		{"#/reports?missing_replica=x", `"Missing replica": "x" is not the index of a replica.`},
		{"#/reviews?rate=2", `"Sampling rate": "2" is not a fraction above 0 and up to 1, such as 0.001.`},
		{"#/claims/%", "This is not a valid claim ID."},
		{"#/queue?after=x", "The cursor is not from this list in the log of this cluster."},
		{"#/reviews/%E0", "This is not a valid claim ID."},
	} {
		s.evaluateScript(fmt.Sprintf("location.hash = %q", example[0]))
		s.waitForTexts("#refusal, #notice p, #error", example[1])
	}
	require.Empty(t, s.listErrors())
}

func TestBlindReviewsReportTheirOutcomeAndContinueInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	for _, claimID := range []string{"A", "B", "C"} {
		s.decidePaidClaim(claimID)
	}
	s.submitForm("#sign-in", s.cluster.Token)
	s.evaluateScript(`location.hash = "#/reviews"`)
	s.waitForScript(`document.querySelectorAll("#sample td a").length === 3`)
	claimIDs := s.readTexts("#sample td a")
	s.eraseHistory(claimIDs[0])
	s.clickElement("#sample td a")
	s.waitForScript(`document.querySelector("#refusal") !== null`)
	s.clickElement("#next-review")
	s.waitForTexts("main h1", claimIDs[1])

	submitReview := func(verdict, payout, expectedError string) {
		t.Helper()
		s.fillInput("verdict", verdict)
		s.fillInput("payout", payout)
		s.clickElement("#submit-review")
		s.waitForTexts("#review-error", expectedError)
	}
	submitReview("approve", "0", `Nothing was saved. "Total payout" must be above $0.00 in an approval under this policy; to pay nothing, deny the claim.`)
	submitReview("approve", "9,000", `Nothing was saved. "Total payout" is $9,000.00, which exceeds the claimed $4,825.00.`)
	submitReview("deny", "5", `Nothing was saved. "Total payout" must be $0.00 in a denial, got $5.00.`)
	path := "/v1/claims/" + claimIDs[1] + "/review"
	s.interceptors.Store(path, interceptor(func(_ http.ResponseWriter, forward func(http.ResponseWriter)) {
		forward(httptest.NewRecorder())
		panic(http.ErrAbortHandler)
	}))
	submitReview("approve", "1,000", "The gateway cannot be reached. The request may have taken effect; it is safe to send it again.")
	s.interceptors.Delete(path)
	submitReview("deny", "", "This request was refused, but the earlier one may have taken effect. "+
		"This claim already has a review with another answer, which cannot be replaced.")
	require.Equal(t, []string{"Open the next claim"}, s.readTexts("#next-review"))
	s.clickElement("#next-review")
	s.waitForTexts("main h1", claimIDs[2])

	s.submitForm("#search", claimIDs[1])
	s.waitForTexts("#blind-review.danger", "A blind review differs from this decision: Approve $1,000.00.")
	s.checkBothWidths("differing-review")
	require.Empty(t, s.listErrors())
}
