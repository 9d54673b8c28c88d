package console_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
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
