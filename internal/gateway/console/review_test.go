package console_test

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

func (s *session) requireSettled(claimID string, expectedCents int64, expectedAction record.ResolutionAction) *verify.Event {
	s.t.Helper()
	history, err := s.gateway.GetFullHistory(s.t.Context(), claimID)
	require.NoError(s.t, err)
	require.Len(s.t, history.Resolutions, 1)
	resolution := history.Resolutions[0].Record.Resolution
	require.Equal(s.t, []any{expectedCents, expectedAction, ""}, []any{history.OwedCents, resolution.Action, history.QueueCause})
	return &history.Resolutions[0]
}

func (s *session) checkHolds(t *testing.T) {
	for _, claimID := range []string{"ACCEPTED", "KEPT", "ACCEPTED~LOWER"} {
		s.decideClaim(claimID, claim.SemanticCommit)
	}
	// An approval of the earlier total would fail the checker, because this supplement claims less.
	supplement := newClaim("KEPT~DENIED", 1)
	supplement.ClaimedCents = 30_000
	_, err := s.gateway.Decide(t.Context(), supplement)
	require.NoError(t, err)

	s.submitForm("#search", "KEPT")
	s.waitForTexts("#superseded, #open-item", "Attempt 1 of KEPT~DENIED is waiting for a person.")
	s.clickElement("#back-to-queue")
	s.clickElement(`a[href="#/queue?cause=payout_decrease"]`)
	s.waitForTexts(`#queue [aria-current="true"], #queue td a`, "Payout decrease", "ACCEPTED~LOWER", "KEPT~DENIED")
	s.clickElement("#take-next")
	s.waitForTexts("#actions .choices span",
		"Accept the held decision: Approve $2,500.00, which takes back $1,500.00", "Keep the total of $4,000.00", "Approve another total", "Deny the whole claim")
	s.clickElement(`[value="accept"]`)
	s.checkPage("hold")
	// A second click must find the buttons of the next claim disabled.
	s.evaluateScript(`new MutationObserver(() => {
		if (location.hash.includes("KEPT")) window.wasDisabled ??= document.querySelector("#resolve-next")?.matches(":disabled");
	}).observe(document.querySelector("main"), { childList: true }), true`)
	s.clickElement("#resolve-next")
	s.waitForTexts("#confirmation, #decision", "ACCEPTED~LOWER is resolved: Approve $2,500.00.", "Held: Deny")
	require.Equal(t, true, s.evaluateScript("window.wasDisabled"))
	s.requireSettled("ACCEPTED", 250_000, record.AcceptDecision)

	s.clickElement(`[value="keep"]`)
	s.runActions(chromedp.SendKeys(chromedp.CSS("#actions textarea"), "Only the supplement is excluded."))
	s.clickElement("#back-to-queue")
	s.waitForTexts("#queue td a, #queue .badge.accent", "KEPT~DENIED", "With default")
	s.evaluateScript("history.back(), true")
	s.waitForScript(`document.querySelector("#resolve-next:enabled") !== null`)
	s.runActions(chromedp.SendKeys(chromedp.CSS(`[value="keep"]`), kb.Enter))
	s.waitForTexts("#confirmation", "KEPT~DENIED is resolved: Keep $4,000.00. No further claim is available.")
	require.Equal(t, "Only the supplement is excluded.", s.requireSettled("KEPT", 400_000, record.KeepTotal).GetNoteText())

	s.submitForm("#search", "KEPT~UNKNOWN")
	s.waitForTexts("#notice p", "This amendment was never submitted.")
	s.decideClaim("DENIED", claim.VerdictCommit)
	s.submitForm("#search", "DENIED")
	s.waitForTexts("#decision, #explanation h2, #actions", "Deny", "Reasons for the denial")
	require.Contains(t, s.readTexts(".claim-heading p")[0], "The denial is final")
	s.checkPage("final-denial")
}

// checkLateDissent adds the record in the proxy, because only a slow replica can cause a real one.
func (s *session) checkLateDissent(t *testing.T) {
	history, err := s.gateway.GetFullHistory(t.Context(), "LATER")
	require.NoError(t, err)
	decided := history.Results[0].Decision
	event := verify.Event{Record: record.Entry{Kind: record.KindLateDissent, Time: decided.Time, LateDissent: &record.LateDissent{
		ClaimID: "LATER", Sequence: 2, ContestedClaimID: "LATER", ContestedSequence: 1, LateVoters: []int{3, 9}, Terms: decided.Terms,
		Explanation: claim.Explanation{Obstacle: claim.RivalAnswer, Approvals: 10, Denials: 2, Missing: 1},
	}}}
	history.LateDissents, history.Sequence, history.QueueCause = []verify.Event{event}, 2, record.KindLateDissent
	defer s.replacedBodies.Clear()
	s.replacedBodies.Store("/v1/claims/LATER/history", history)
	s.replacedBodies.Store("/v1/claims/LATER/progress", client.HistoryProgress{Sequence: 2})
	s.replacedBodies.Store("/v1/queue", client.QueuePage{Total: 1, Items: []client.QueueItem{{ClaimID: "LATER", Sequence: 2, Cause: record.KindLateDissent, Event: event}}})

	s.clickElement("#back-to-queue")
	s.waitForTexts("#queue td a, #queue .badge", "LATER", "Late dissent")
	s.clickElement("#queue td a")
	s.waitForTexts("#actions .choices span", "Keep the total of $4,000.00", "Approve another total", "Deny the whole claim")
	require.Subset(t, s.readTexts("#late-dissent dd"), []string{"3, 9", "10 approve, 2 deny, 0 abstain, 1 not counted"})
	s.checkPage("late-dissent")
}

// checkConcurrentWork keeps one page open while a colleague leases, retries and resolves its claim.
func (s *session) checkConcurrentWork(t *testing.T) {
	s.decideClaim("DISPUTED", claim.Abort)
	s.submitForm("#search", "DISPUTED")
	s.waitForTexts("h1, #progress", "DISPUTED Abort")
	otherClient, ctx := s.cluster.NewClient(), client.WithTokenName(t.Context(), "ada")
	_, err := otherClient.Get(ctx, "DISPUTED")
	require.NoError(t, err)
	_, err = otherClient.LeaseNext(ctx, "ada", "")
	require.NoError(t, err)
	s.waitForTexts("#progress", "ada is working on this claim.")

	pending, err := otherClient.Submit(ctx, newClaim("DISPUTED", 2))
	require.NoError(t, err)
	s.waitForTexts("#progress", "The models are working on a retry or an amendment of this claim. Reload")
	close(s.retryReleased)
	_, err = pending.Wait(ctx)
	require.NoError(t, err)
	s.clickElement("#progress button")
	s.waitForTexts(`main .tabs [aria-current="true"], #retry`, "Attempt 2", "Retry")
	s.clickElement("#retry")
	s.waitForTexts("#actions .panel-heading .muted, #retry", "The policy allows no further attempt.")
	denial := record.ResolutionRequest{ClaimID: "DISPUTED", ExpectedSequence: 3, Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}
	_, err = otherClient.Resolve(ctx, denial, nil)
	require.NoError(t, err)

	s.decideClaim("STALE-BULK", claim.Abort)
	s.submitForm("#search", "STALE-BULK")
	s.waitForTexts("h1", "STALE-BULK Abort")
	_, err = otherClient.Decide(ctx, newClaim("STALE-BULK", 2))
	require.NoError(t, err)
	denial.ClaimID, denial.ExpectedSequence = "STALE-BULK", 2
	_, err = otherClient.Resolve(ctx, denial, nil)
	require.NoError(t, err)
	s.clickElement("#retry")
	s.waitForScript(`/^Nothing was submitted. ada resolved STALE-BULK on .*: Deny. \$0.00 is now owed in all.$/.test(document.querySelector("#action-error").textContent)`)
	s.checkPage("stale")
}

func (s *session) checkPhone(t *testing.T) {
	long := newClaim("LONG-BULK", 1)
	long.Narrative = strings.Repeat("The garage replaced the bumper. ", 1900)
	_, err := s.gateway.Decide(t.Context(), long)
	require.NoError(t, err)
	s.runActions(chromedp.EmulateViewport(phoneWidth, 844))
	defer s.runActions(chromedp.EmulateViewport(viewportWidth, 800))

	s.clickElement("#back-to-queue")
	s.waitForTexts("#queue td:nth-child(3), #queue .badge", "$4,825.00", "Insufficient votes")
	require.Equal(t, true, s.evaluateScript(`[...document.querySelectorAll("#queue td")].every((cell) => cell.getBoundingClientRect().right <= innerWidth)`))
	s.checkPage("phone-queue")
	s.clickElement("#take-next")
	s.clickElement(`[value="deny"]`)
	require.Equal(t, true, s.evaluateScript(`document.querySelector("#actions").offsetTop < 2 * innerHeight`))
	s.checkPage("phone-claim")
	s.clickElement(`[value="EXCLUDED_PERIL"]`)
	s.clickElement("#resolve")
	s.waitForTexts("h1", "LONG-BULK Abort Resolved")
}
