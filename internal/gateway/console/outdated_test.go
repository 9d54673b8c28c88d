package console_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

func (s *session) resolveClaim(request record.ResolutionRequest) {
	s.t.Helper()
	_, err := s.gateway.Resolve(s.t.Context(), request, nil)
	require.NoError(s.t, err)
}

func (s *session) eraseHistory(claimID string) {
	s.t.Helper()
	admin := s.openAdminSession()
	require.Eventually(s.t, func() bool {
		_, err := admin.ChangeHistory(s.t.Context(), record.ActionEraseHistory, claimID)
		return err == nil
	}, waitTimeout, 100*time.Millisecond)
}

func TestEndedWaitsAndLateDissentersInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSessionWithRules(t, 13, 1, rules.LatestVersion)
	s.decideClaim("KEPT-LOWER", claim.SemanticCommit)
	_, err := s.gateway.WaitFinalized(t.Context(), "KEPT-LOWER", waitTimeout)
	require.NoError(t, err)
	var submissions errgroup.Group
	for _, claimID := range []string{"KEPT-LOWER~LATE", "CONTESTED-LATE"} {
		submissions.Go(func() error {
			_, err := s.submitClaim(claimID, 1)
			return err
		})
	}
	require.NoError(t, submissions.Wait())
	s.submitForm("#sign-in", s.cluster.Token)
	s.waitForTexts("#waiting-total", "Not owed until missing ballots arrive: 2 claims for $5,500.00. Open the list")

	s.decideClaim("KEPT-LOWER~BULK", claim.Abort)
	state, err := s.gateway.GetLatestState(t.Context(), "KEPT-LOWER")
	require.NoError(t, err)
	s.resolveClaim(record.ResolutionRequest{ClaimID: "KEPT-LOWER~BULK", ExpectedSequence: state.Sequence, Action: record.KeepTotal, AllowDecrease: true})
	s.waitForTexts(`#decisions [data-key^="KEPT-LOWER~LATE"] td:nth-child(n+3)`, "Semantic commit Resolved", "By KEPT-LOWER~BULK: Keep $2,500.00")
	s.submitForm("#search", "KEPT-LOWER~LATE")
	s.waitForTexts("#decision, #finalization h2, #finalization dd:last-child", "Wait ended, not applied: Approve $4,000.00", "Ballots and waivers", "A person resolved the history.")
	require.Contains(t, s.readTexts("#history td"), "Wait ended, not applied: Approve $4,000.00")
	s.checkBothWidths("ended-wait")

	close(s.retryReleased)
	result, err := s.gateway.WaitFinalized(t.Context(), "CONTESTED-LATE", waitTimeout)
	require.NoError(t, err)
	require.Equal(t, claim.LateDissent, result.GetEffectiveDecision().Hold)
	// The node that supplies the audit may not have executed both late ballots yet.
	for deadline := time.Now().Add(waitTimeout); len(s.readTexts("#answers .ballot .muted")) < 2 && time.Now().Before(deadline); {
		s.submitForm("#search", "CONTESTED-LATE")
		s.waitForTexts("#decision", "Held: Approve $4,000.00")
	}
	s.waitForTexts("#differences li", "Dissenter Replicas 4, 7: Deny (SUSPECTED_FRAUD)")
	require.Equal(t, []string{"4"}, s.readTexts(`#rationales .dissenter[aria-pressed="true"]`))
	s.checkBothWidths("late-dissenters")
	require.Empty(t, s.listErrors())
}

func TestOpenPagesFollowAResolutionAndAnErasureInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decidePaidClaim("HELD")
	s.decideClaim("HELD~LOWER", claim.SemanticCommit)
	s.submitForm("#sign-in", s.cluster.Token)
	const heldCells = `#decisions [data-key^="HELD~LOWER"] td:nth-child(n+3)`
	s.waitForTexts(heldCells, "Semantic commit Held", "Held: Approve $2,500.00")
	s.applyAction("HELD~LOWER", record.KeepTotal)
	s.waitForTexts(heldCells, "Semantic commit Resolved", "Keep $4,000.00")
	require.Equal(t, []string{"Semantic commit", "Approve $4,000.00"}, s.readTexts(`#decisions [data-key="HELD 1"] td:nth-child(n+3)`))

	s.submitForm("#search", "HELD")
	s.waitForScript(`document.querySelector("#narrative") !== null`)
	s.eraseHistory("HELD")
	s.waitForTexts("#narrative, #rationales, #no-audit", "The narrative, the facts and the rationales were erased.")
	require.Empty(t, s.listErrors())
}

func TestOpenBlindReviewFollowsAnErasureInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decidePaidClaim("A")
	tokens, err := deployment.OpenTokenStore(s.cluster.Gateway.Directory)
	require.NoError(t, err)
	secret, err := tokens.AddToken(deployment.Token{Name: "reviewer", Scopes: []deployment.Scope{deployment.ScopeReview}}, false)
	require.NoError(t, err)
	s.submitForm("#sign-in", secret)
	s.waitForTexts("#sample td a", "A")
	s.clickElement("#sample td a")
	s.waitForScript(`document.querySelector("#narrative") !== null`)
	s.fillInput("payout", "2,500")

	// A failed check keeps the input.
	const path = "/v1/claims/A/blind"
	s.interceptors.Store(path, interceptor(func(http.ResponseWriter, func(http.ResponseWriter)) { panic(http.ErrAbortHandler) }))
	s.waitForTexts("#progress", "The gateway cannot be reached. This page may be out of date.")
	s.interceptors.Delete(path)
	s.waitForScript(`document.querySelector("#progress").textContent === ""`)
	require.Equal(t, "2,500", s.evaluateScript(`document.querySelector("[name=payout]").value`))

	s.eraseHistory("A")
	s.waitForScript(`document.querySelector("#refusal")?.textContent.includes("erased") === true`)
	require.Equal(t, true, s.evaluateScript(`document.querySelector("#narrative, #submit-review") === null`))
	s.clickElement("#next-review")
	s.waitForScript(`document.querySelector("#sample") !== null`)
	require.Empty(t, s.listErrors())
}

// decidePaidClaim returns once the commit of claimID has taken effect.
func (s *session) decidePaidClaim(claimID string) {
	s.t.Helper()
	s.decideClaim(claimID, claim.SemanticCommit)
	_, err := s.gateway.WaitFinalized(s.t.Context(), claimID, waitTimeout)
	require.NoError(s.t, err)
}

func (s *session) applyAction(claimID string, action record.ResolutionAction) {
	s.t.Helper()
	_, err := s.gateway.WaitFinalized(s.t.Context(), claimID, waitTimeout)
	require.NoError(s.t, err)
	state, err := s.gateway.GetLatestState(s.t.Context(), claimID)
	require.NoError(s.t, err)
	s.resolveClaim(record.ResolutionRequest{ClaimID: claimID, ExpectedSequence: state.Sequence, Action: action})
}
