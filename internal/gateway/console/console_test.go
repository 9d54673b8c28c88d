package console_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

const (
	// markup creates an element with the class "injected" if a page parses it as HTML.
	markup = `"><b class=injected>bold</b>`
	// hostileText also has scripts, an entity, a direction override and a word wider than the page.
	hostileText = markup + `</pre></p><script>window.injected = 1</script><img class=injected src=x onerror="window.injected = 1">` + "&amp; \u202eevil"
)

var hostileNarrative = hostileText + strings.Repeat("W", 5000)

// scriptedEvaluator is the replica of that index. Its answer depends on the claim ID.
type scriptedEvaluator int

func (replica scriptedEvaluator) EvaluateAttempt(_ context.Context, attempt *voter.Attempt) voter.Evaluation {
	subject := attempt.Claim
	evaluation := voter.Evaluation{
		Form:          claim.Form{Verdict: claim.Approve, PayoutCents: 400_000, ReasonCodes: []string{"COVERED_LOSS"}},
		PromptVersion: markup, Reply: fmt.Appendf(nil, "reply %d %s", replica, hostileText),
	}
	switch {
	case subject.ID == "OFFENSE" && replica == 6:
		evaluation.Form.PayoutCents = subject.ClaimedCents + 1
	case strings.HasPrefix(subject.ID, "SPLIT") && subject.Attempt == 1 && replica%2 == 1:
		evaluation.Form = claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}
	case subject.ID == "SPREAD":
		evaluation.Form.PayoutCents -= 20_000 * int64(replica)
	case subject.ID == "HOSTILE" && replica == 2:
		evaluation.Reply = fmt.Appendf(nil, "```json\n{\"rationale\": %q}\n```", "prose\n"+hostileText)
	case subject.ID == "HOSTILE" && replica == 10:
		evaluation.Form, evaluation.AbstentionReason, evaluation.Reply = claim.Form{}, markup, []byte("\xff"+markup)
	case subject.ID == "HOSTILE" && replica == 11:
		evaluation.Form.PayoutCents = 300_000
	}
	return evaluation
}

func TestConsoleInBrowser(t *testing.T) {
	b := startBrowser(t)
	running := testcluster.Start(t, testcluster.Options{NodeCount: 13, ConfigureNode: func(index int, options *node.Options) {
		options.Hooks.WrapEvaluator = func(voter.Evaluator) voter.Evaluator { return scriptedEvaluator(index) }
	}})
	gateway := api.NewClient(running.GatewayURL, running.Token)
	decideClaim := func(claimID string, attempt int, expected claim.Outcome) {
		result, err := gateway.Decide(t.Context(), &claim.Claim{Narrative: hostileNarrative, Terms: claim.Terms{
			ID: claimID, Attempt: attempt, LossDate: "2027-01-03", ClaimedCents: 482_500,
			Coverage: claim.Coverage{Type: "auto", LimitCents: 2_500_000, DeductibleCents: 50_000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"},
		}})
		require.NoError(t, err)
		require.Equal(t, expected, result.Decision.Outcome, claimID)
	}

	// Without the token the console shows the sign-in form and no data.
	b.runActions(chromedp.Navigate(running.GatewayURL))
	b.waitForTexts("h1, h2, nav a", "Sign in")
	b.saveScreenshot("sign-in")
	b.submitForm("#sign-in", "wrong-token")
	b.waitForTexts("#error, h1, h2", "The gateway refused that token.", "Sign in")
	b.submitForm("#sign-in", running.Token)
	b.waitForTexts("#fault-budget", "Fault budget: 4 of 4 left")

	decideClaim("OFFENSE", 1, claim.SemanticCommit)
	b.waitForTexts("#replicas li.excluded strong", "6")
	decideClaim("HOSTILE", 1, claim.SemanticCommit)
	decideClaim("SPLIT-1", 1, claim.Abort)
	decideClaim("SPLIT-2", 1, claim.Abort)
	decideClaim("SPREAD", 1, claim.VerdictCommit)
	decideClaim("SPLIT-2", 2, claim.SemanticCommit)
	decideClaim("HOSTILE~1", 1, claim.SemanticCommit)
	checkPage := func(name string) {
		b.saveScreenshot(name)
		require.Equal(t, false, b.evaluateScript(`"injected" in window || document.querySelector(".injected, main script") !== null`), name)
		require.Equal(t, false, b.evaluateScript("document.documentElement.scrollWidth > document.documentElement.clientWidth"), "%s is wider than the window", name)
	}

	// The overview updates without a reload.
	b.waitForTexts("#outcomes .muted", "of 7 · 14.3% verdict only · 28.6% aborts")
	b.waitForTexts("#fault-budget", "Fault budget: 3 of 4 left")
	b.waitForTexts("#review strong", "2")
	require.Len(t, b.readTexts("#replicas .replicas li"), 13)
	require.Len(t, b.readTexts("#families path.baseline"), 4)
	require.Len(t, b.readTexts("#throughput-chart .area, #latency-chart .series"), 5)
	require.Contains(t, b.readTexts("#events bdi"), "replica 6 was excluded for failed_check")
	require.Contains(t, b.readTexts("#families bdi"), markup)
	checkPage("overview")

	b.clickElement("#review a")
	b.waitForTexts("#queue a", "SPREAD", "SPLIT-1")
	checkPage("queue")
	b.clickElement("#queue a")
	b.waitForTexts("h1 .badge, #decision", "Verdict commit", "Approve, no amount")
	checkPage("verdict-commit")

	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		bundle, err := gateway.GetAudit(t.Context(), "HOSTILE")
		require.NoError(collect, err)
		require.Len(collect, bundle.Votes, 12)
	}, waitTimeout, pollInterval)
	b.submitForm("#search", "HOSTILE")
	b.waitForTexts("#decision", "Approve $4,000.00")
	require.Equal(t, []string{hostileNarrative}, b.readTexts("#narrative"))
	require.Equal(t, []string{"HOSTILE~1"}, b.readTexts("#superseded a"))
	require.Equal(t, []string{"HOSTILE", "HOSTILE~1"}, b.readTexts("#history a"))
	require.Len(t, b.readTexts("#answers thead strong"), 13)
	require.Equal(t, []string{"Excluded", "Abstained"}, b.readTexts("#answers .badge:is(.excluded, .abstained)"))
	require.Len(t, b.readTexts("#amounts .marker"), 11)
	require.Contains(t, b.readTexts("#amounts .marker")[0], "Replica 11: $3,000.00")
	require.Contains(t, b.readTexts("#evidence td"), "Failed check")
	b.clickElement(".rationale:first-child button:nth-child(4)")
	b.clickElement(".rationale:last-child button:nth-child(11)")
	require.Equal(t, []string{"reply 3 " + hostileText, "\ufffd" + markup}, b.readTexts("#rationales pre"))
	checkPage("claim")
	b.clickElement(".rationale:first-child button:nth-child(3)")
	require.Equal(t, []string{"prose\n" + hostileText}, b.readTexts("#rationales p.quoted"))
	checkPage("claim-prose")
	verifier, err := verify.New(running.Config)
	require.NoError(t, err)
	for _, document := range [][]byte{b.downloadFile("#certificate button"), b.downloadFile("#evidence button")} {
		_, err = verifier.VerifyDocument(document)
		require.NoError(t, err)
	}
	b.runActions(chromedp.EmulateViewport(420, 900))
	checkPage("claim-narrow")

	b.submitForm("#search", "UNKNOWN")
	b.waitForTexts("#notice p", "No claim has this ID.")
	b.submitForm("#search", markup)
	b.waitForTexts("#notice h2", markup)
	checkPage("invalid-id")

	// An outage is visible, and a restarted gateway rebuilds the queue from the log.
	b.clickElement(`nav a[href="#/queue"]`)
	b.waitForTexts("#queue a", "SPREAD", "SPLIT-1")
	running.StopGateway()
	b.waitForTexts("#error", "Failed to fetch. Retrying; any data below is out of date.")
	running.StartGateway()
	b.waitForTexts("#error, #queue td:is(:first-child, :nth-child(2))", "earlier", "SPREAD", "earlier", "SPLIT-1")

	b.clickElement("#sign-out")
	b.waitForTexts("h1, h2", "Sign in")
	require.Equal(t, true, b.evaluateScript(`sessionStorage.length + localStorage.length === 0 && document.cookie === ""`))
	require.Empty(t, b.listErrors())

	// The content security policy stops HTML parsing even if a page attempts it.
	require.Equal(t, "TypeError", b.evaluateScript(`try { document.body.innerHTML = "<b></b>"; "parsed" } catch (error) { error.name }`))

	response, err := http.Get(running.GatewayURL + "/v1/activity")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)
}
