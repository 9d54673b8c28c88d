package console_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/internal/node"
	"github.com/lorvane/quorate/internal/node/voter"
	"github.com/lorvane/quorate/internal/sim/scenario"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/internal/testutil/testcluster"
	"github.com/lorvane/quorate/verify"
)

const (
	// markup creates an element with the class "injected" if a page parses it as HTML.
	markup = `"><b class=injected>bold</b>`
	// hostileText also has scripts, an entity, a direction override and a word wider than the page.
	hostileText = markup + `</pre></p><script>window.injected = 1</script><img class=injected src=x onerror="window.injected = 1">` + "&amp; \u202eevil"
)

// narrative starts with "BMW hit Toyota from behind" in Arabic.
var narrative = "BMW صدمت Toyota من الخلف\n" + hostileText + strings.Repeat("W", 1000)

// escapeOverride returns text as a page shows it.
func escapeOverride(text string) string { return strings.ReplaceAll(text, "\u202e", "[U+202E]") }

// scriptedEvaluator is one replica. Its answer depends on the claim ID.
type scriptedEvaluator struct {
	replica int
	// retryReleased ends the wait of attempt 2 of the claim DISPUTED, and of two replicas for each ID that ends in LATE.
	retryReleased <-chan struct{}
}

func (e scriptedEvaluator) EvaluateAttempt(ctx context.Context, attempt *voter.Attempt) voter.Evaluation {
	subject, replica := attempt.Claim, e.replica
	isLate := strings.HasSuffix(subject.ID, "LATE") && (replica == 4 || replica == 7)
	if subject.ID == "DISPUTED" && subject.Attempt == 2 || isLate {
		select {
		case <-e.retryReleased:
		case <-ctx.Done():
		}
	}
	evaluation := voter.Evaluation{
		Form:          claim.Form{Verdict: claim.Approve, PayoutCents: 400_000, ReasonCodes: []string{"COVERED_LOSS"}},
		PromptVersion: markup, Reply: fmt.Appendf(nil, "reply %d %s", replica, hostileText),
	}
	if subject.ID == "SPLIT-DIRECTION" {
		evaluation.Reply = []byte(subject.Narrative)
	}
	switch {
	case subject.ID == "OFFENSE" && replica == 6:
		evaluation.Form.PayoutCents = subject.ClaimedCents + 1
	case strings.HasPrefix(subject.ID, "SPLIT") && subject.Attempt == 1 && replica%2 == 1, subject.ID == "DISPUTED" && replica%2 == 1,
		isLate && strings.Contains(subject.ID, "CONTESTED"):
		evaluation.Form = claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}
	case strings.HasSuffix(subject.ID, "DENIED"):
		evaluation.Form = claim.Form{Verdict: claim.Deny, ReasonCodes: []string{[]string{"EXCLUDED_PERIL", "SUSPECTED_FRAUD"}[replica%2]}}
	case strings.HasSuffix(subject.ID, "LOWER"):
		evaluation.Form.PayoutCents = 250_000
	case strings.Contains(subject.ID, "BULK"):
		evaluation = voter.Evaluation{AbstentionReason: "model_timeout", PromptVersion: markup}
	case subject.ID == "REVOTE" && replica >= 8:
		evaluation.Form.PayoutCents -= 30_000 * int64(replica)
	case subject.ID == "MILLION":
		evaluation.Form.PayoutCents = 123_456_789
	// Replicas 4 to 6 are one family. The amounts of the others differ within the tolerance.
	case strings.HasPrefix(subject.ID, "TIER") && (replica < 4 || replica > 6):
		evaluation.Form.PayoutCents = 1_500_000 + 100*int64(replica%2)
	case subject.ID == "TIER-AMOUNTS":
		evaluation.Form.PayoutCents = 1_200_000
	case subject.ID == "TIER-DENIALS":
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

// session is a browser and the cluster that it shows, with a proxy between them.
type session struct {
	*browser
	cluster *testcluster.Cluster
	gateway *api.Client
	// While isFrozen is set, the proxy accepts requests and never answers them.
	isFrozen atomic.Bool
	// replacedBodies maps a path to the value with which the proxy answers it.
	replacedBodies sync.Map
	// interceptors maps a path to an interceptor.
	interceptors  sync.Map
	retryReleased chan struct{}
}

// interceptor answers a request in the proxy. forward passes the request to the gateway.
type interceptor func(writer http.ResponseWriter, forward func(http.ResponseWriter))

func startSession(t *testing.T, committeeCount int) *session {
	return startSessionWithRules(t, 4, committeeCount, rules.LatestVersion)
}

func startSessionWithRules(t *testing.T, nodeCount, committeeCount int, rulesVersion uint32) *session {
	s := &session{browser: startBrowser(t), retryReleased: make(chan struct{})}
	document := strings.Replace(string(checker.GetDefaultPolicy().GetDocument()), `"tiers":[]`, `"tiers": [{"above_cents": 1000000, "supporters": 11}]`, 1)
	policy, err := checker.ParsePolicy([]byte(strings.Replace(document, "{", `{"facts": [
		{"name": "policy_number", "type": "string"},
		{"name": "line_items", "type": "object", "list": true, "fields": [{"name": "part", "type": "string"}, {"name": "price_cents", "type": "int"}]}],`, 1)))
	require.NoError(t, err)
	s.cluster = testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, Policy: policy, IsReal: true, ConfigureNode: func(index int, options *node.Options) {
		options.Hooks.WrapEvaluator = func(voter.Evaluator) voter.Evaluator { return scriptedEvaluator{index, s.retryReleased} }
	}, ConfigureScenario: func(simulated *scenario.Scenario) { simulated.Committees = committeeCount },
		ConfigureCluster: func(config *cluster.Config) { config.RulesVersion = rulesVersion }})
	s.gateway = api.NewClient(s.cluster.GatewayURL, s.cluster.Token)
	gatewayURL, err := url.Parse(s.cluster.GatewayURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(gatewayURL)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.isFrozen.Load() {
			<-request.Context().Done()
		}
		if body, isReplaced := s.replacedBodies.Load(request.URL.Path); isReplaced {
			assert.NoError(t, json.MarshalWrite(writer, body))
			return
		}
		if intercept, exists := s.interceptors.Load(request.URL.Path); exists {
			intercept.(interceptor)(writer, func(target http.ResponseWriter) { proxy.ServeHTTP(target, request) })
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	s.runActions(chromedp.Navigate(server.URL))
	return s
}

func newClaim(claimID string, attempt int) *claim.Claim {
	return &claim.Claim{Narrative: narrative, Terms: claim.Terms{
		ID: claimID, Attempt: attempt, LossDate: "2027-01-03", ClaimedCents: 482_500,
		Coverage:      claim.Coverage{Type: "auto", LimitCents: 2_500_000, DeductibleCents: 50_000, EffectiveFrom: "2026-06-01", EffectiveTo: "2027-05-31"},
		DeclaredFacts: claim.DeclaredFacts(fmt.Sprintf(`{"line_items":[{"part":"Bumper","price_cents":120050}],"policy_number":%q}`, markup)),
	}}
}

func (s *session) submitClaim(claimID string, attempt int) (*verify.Result, error) {
	return s.gateway.Decide(s.t.Context(), newClaim(claimID, attempt))
}

func (s *session) decideClaim(claimID string, expected claim.Outcome) {
	s.t.Helper()
	result, err := s.submitClaim(claimID, 1)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, result.Decision.Outcome, "%s: %+v", claimID, result.Decision.Explanation)
}

func (s *session) checkPage(name string) {
	s.t.Helper()
	s.saveScreenshot(name)
	require.Equal(s.t, false, s.evaluateScript(`"injected" in window || document.querySelector(".injected, main script") !== null`), name)
	require.Equal(s.t, false, s.evaluateScript("document.documentElement.scrollWidth > document.documentElement.clientWidth"), "%s is wider than the window", name)
}

// The steps share one cluster, and each starts from the state that the previous ones left.
func TestConsoleInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSessionWithRules(t, 13, 1, rules.LatestVersion)
	s.checkSignIn(t)
	s.checkOverview(t)
	s.checkClaimPage(t)
	s.checkAdjusterWork(t)
	s.checkReduction()
	s.checkHolds(t)
	s.checkLateDissent(t)
	s.checkConcurrentWork(t)
	s.checkPhone(t)
	s.checkQueuePages(t)
	s.checkReadOnlyToken(t)
	s.checkFaults(t)

	s.clickElement("#sign-out")
	s.waitForTexts("h1, h2, .banner", "Sign in")
	require.Equal(t, true, s.evaluateScript(`sessionStorage.length + localStorage.length === 0 && document.cookie === ""`))
	require.Empty(t, s.listErrors())
	// The content security policy stops HTML parsing even if a page attempts it.
	require.Equal(t, "TypeError", s.evaluateScript(`try { document.body.innerHTML = "<b></b>"; "parsed" } catch (error) { error.name }`))
}

// Rules version 3 is the last one whose records have second ballots.
func TestSecondBallotsInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSessionWithRules(t, 13, 1, 3)
	s.submitForm("#sign-in", s.cluster.Token)
	s.decideClaim("OFFENSE", claim.SemanticCommit)
	s.waitForTexts("#replicas li.excluded strong", "6")
	// Only 7 first ballots agree on the amount, and the other replicas decline their second ones.
	s.decideClaim("REVOTE", claim.VerdictCommit)
	s.submitForm("#search", "REVOTE")
	s.waitForTexts("#answers .ballot tr:first-child th", "First ballot", "Second ballot")
	s.checkPage("second-ballots")
	require.Empty(t, s.listErrors())
}

func (s *session) checkSignIn(t *testing.T) {
	response, err := http.Get(s.cluster.GatewayURL + "/v1/activity")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)

	s.waitForTexts("h1, h2, nav a", "Sign in")
	s.saveScreenshot("sign-in")
	s.submitForm("#sign-in", "wrong-token")
	s.waitForTexts("#error, h1, h2", "The gateway refused that token. It is mistyped, expired or revoked.", "Sign in")
	s.submitForm("#sign-in", s.cluster.Token)
	s.waitForTexts("#health, #fault-budget", "Healthy. All 13 replicas are active.", "Fault budget: 4 of 4 left")
}

func (s *session) checkOverview(t *testing.T) {
	// The page must update around a selection, and keep it.
	s.evaluateScript(`getSelection().selectAllChildren(document.querySelector("#replicas h2")), true`)
	s.decideClaim("OFFENSE", claim.SemanticCommit)
	s.waitForTexts("#replicas li.excluded strong", "6")
	s.decideClaim("HOSTILE", claim.SemanticCommit)
	s.decideClaim("SPLIT-1", claim.Abort)
	s.decideClaim("SPLIT-2", claim.Abort)
	s.decideClaim("SPLIT-3", claim.Abort)
	s.decideClaim("SPREAD", claim.VerdictCommit)
	s.decideClaim("HOSTILE~1", claim.SemanticCommit)
	s.decideClaim("UNANIMOUS", claim.SemanticCommit)
	s.waitForTexts("#outcomes .muted", "of 8 · 12.5% verdict only · 37.5% aborts")
	s.waitForTexts("#health, #fault-budget", "Degraded. Of 13 replicas: 1 excluded. 3 more can fail.", "Fault budget: 3 of 4 left")
	s.waitForTexts("#review strong", "4")
	require.Equal(t, "Replicas", s.evaluateScript("getSelection().toString()"))
	require.Len(t, s.readTexts("#replicas .replicas li"), 13)
	require.Contains(t, s.readTexts("#replicas .reasons li"), "Replica 6 is excluded because its own signatures prove that it misbehaved.")
	require.Len(t, s.readTexts("#families path.baseline"), 4)
	require.Len(t, s.readTexts("#throughput-chart .area, #latency-chart .series"), 6)
	s.checkPage("overview")

	s.clickDuringRefresh(`#events a[href="#/events"]`)
	s.clickElement(`a[href="#/events?kind=exclusion"]`)
	s.waitForTexts("#events bdi", "Replica 6 was excluded because it signed a vote that fails the checker.")
	require.Regexp(t, `\b20\d\d\b.*\d\d:\d\d:\d\d`, s.readTexts("#events time")[0])
	s.checkPage("events")
}

func (s *session) checkClaimPage(t *testing.T) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		bundle, err := s.gateway.GetAudit(t.Context(), "HOSTILE")
		require.NoError(collect, err)
		require.Len(collect, bundle.Votes, 12)
	}, waitTimeout, pollInterval)
	s.submitForm("#search", "HOSTILE")
	s.waitForTexts("#decision", "Superseded: Approve $4,000.00")
	require.Equal(t, []string{escapeOverride(narrative)}, s.readTexts("#narrative"))
	require.Equal(t, []string{"BMW صدمت Toyota من الخلف\n"}, s.readTexts("#narrative > :dir(rtl)"))
	require.Equal(t, true, s.evaluateScript(`[...document.querySelectorAll("#narrative, #answers .scroll")]
		.every((box) => box.scrollHeight <= box.clientHeight && box.scrollWidth <= box.clientWidth)`), "the narrative and the answers must not be clipped")
	require.Equal(t, []string{"Bumper", "$1,200.50", markup}, s.readTexts("#claim td, #claim dd:last-child"))
	require.Equal(t, []string{"HOSTILE~1"}, s.readTexts("#superseded a"))
	require.Equal(t, []string{"HOSTILE", "HOSTILE~1"}, s.readTexts("#history a"))
	require.Empty(t, s.readTexts("#actions"))
	require.Len(t, s.readTexts("#answers thead strong"), 13)
	require.Equal(t, []string{"Excluded", "Abstained"}, s.readTexts("#answers .badge:is(.excluded, .abstained)"))
	require.Len(t, s.readTexts("#amounts .marker"), 11)
	require.Contains(t, s.readTexts("#amounts .marker")[0], "Replica 11: $3,000.00")
	s.waitForTexts("#evidence td:nth-child(2)", "It signed a vote that fails the checker.")
	s.clickElement(".rationale:first-child button:nth-child(4)")
	s.clickElement(".rationale:last-child button:nth-child(11)")
	require.Equal(t, []string{"reply 3 " + escapeOverride(hostileText), "\ufffd" + markup}, s.readTexts("#rationales pre")[:2])
	s.checkPage("claim")
	s.clickElement(".rationale:first-child button:nth-child(3)")
	require.Equal(t, []string{"prose\n" + escapeOverride(hostileText)}, s.readTexts("#rationales p.quoted"))
	s.checkPage("claim-prose")
	s.verifyDownload("#certificate button")
	s.verifyDownload("#evidence button")
	s.runActions(chromedp.EmulateViewport(phoneWidth, 844))
	s.checkPage("claim-narrow")
	require.Greater(t, s.evaluateScript(`document.querySelector("#amounts text").getBoundingClientRect().height`), 10.0)
	s.runActions(chromedp.EmulateViewport(viewportWidth, 800))

	s.submitForm("#search", "LATER")
	s.waitForTexts("#notice p", "No claim has this ID.")
	s.decideClaim("LATER", claim.SemanticCommit)
	s.submitForm("#search", "LATER")
	s.waitForTexts("h1", "LATER Semantic commit")
	s.submitForm("#search", markup)
	s.waitForTexts("#notice h2, #notice p", markup, "This is not a valid claim ID.")
	s.checkPage("invalid-id")
}

func (s *session) verifyDownload(selector string) {
	s.t.Helper()
	verifier, err := verify.New(s.cluster.Config)
	require.NoError(s.t, err)
	_, err = verifier.VerifyDocument(s.downloadFile(selector))
	require.NoError(s.t, err)
}

// countBallots reads the first attempt of claimID. An abort is decided once it is certain, so its counts vary.
func (s *session) countBallots(claimID string) (approvalCount, denialCount int) {
	aborted, err := s.submitClaim(claimID, 1)
	require.NoError(s.t, err)
	return aborted.Decision.Explanation.Approvals, aborted.Decision.Explanation.Denials
}

func (s *session) checkAdjusterWork(t *testing.T) {
	s.clickElement(`nav a[href="#/queue"]`)
	s.waitForTexts("#queue td a", "SPLIT-1", "SPLIT-2", "SPLIT-3", "SPREAD")
	s.checkPage("queue")
	s.clickElement("#queue td a")
	approvalCount, denialCount := s.countBallots("SPLIT-1")
	s.waitForTexts("#explanation dd", fmt.Sprintf("%d approve and %d deny; a verdict needs 9.", approvalCount, denialCount),
		fmt.Sprintf("%d approve, %d deny, 0 abstain, %d not counted", approvalCount, denialCount, 13-approvalCount-denialCount),
		fmt.Sprintf("%d × SUSPECTED_FRAUD", denialCount))

	// Someone else retries the claim while this page is open.
	_, err := s.submitClaim("SPLIT-1", 2)
	require.NoError(t, err)
	s.clickElement(`[value="deny"]`)
	s.clickElement(`[value="SUSPECTED_FRAUD"]`)
	s.clickElement("#resolve")
	s.waitForTexts("#action-error", "Nothing was saved. Attempt 2 of SPLIT-1 has since been decided: Held: Approve $4,000.00. $0.00 is now owed in all.")
	s.clickElement("#skip")
	s.waitForTexts("h1", "SPLIT-2 Abort")

	s.clickElement(`[value="approve"]`)
	s.clickElement(`[value="COVERED_LOSS"]`)
	for _, payout := range []string{"", "1,23", "0,500", "1.234", "1e3", "-5"} {
		s.fillInput("payout", payout)
		s.clickElement("#resolve-next")
		s.waitForTexts("#action-error", "Enter the payout in dollars, such as 1,234.50.")
	}
	s.fillInput("payout", "9000")
	s.clickElement("#resolve-next")
	s.waitForScript(`/^Nothing was saved.*payout_within_coverage.* is \$4,325.00.$/.test(document.querySelector("#action-error").textContent)`)
	s.checkPage("abort")
	s.fillInput("payout", "$1,234.5")
	s.fillInput("note", hostileText)
	s.clickElement("#resolve-next")
	s.waitForTexts("#confirmation, h1", "SPLIT-2 is resolved: Approve $1,234.50.", "SPLIT-3 Abort")
	s.clickElement("#retry-next")
	s.waitForTexts("#confirmation, h1, #decision", "Attempt 2 of SPLIT-3 is admitted.", "SPREAD Verdict commit", "Approve, no amount")
	require.Empty(t, s.readTexts("#retry"))
	s.clickElement(`[value="approve"]`)
	s.checkPage("verdict-commit")
	s.waitForScript(`document.querySelector("#payout:enabled") !== null`)
	s.runActions(chromedp.SendKeys(chromedp.CSS("#payout"), "12"+kb.Tab))
	require.Equal(t, "approve-codes", s.evaluateScript("document.activeElement.name"), "Tab and Enter must not replace a typed amount")
	s.fillInput("payout", "")
	require.Equal(t, "visible", s.evaluateScript(`getComputedStyle(document.querySelector("#use-suggestion")).visibility`))
	s.clickElement("#use-suggestion")
	s.clickElement(`[value="COVERED_LOSS"]`)
	s.clickElement("#resolve-next")
	// The retries agree, but they do not erase the dissent of the first attempts.
	s.waitForScript(`document.querySelector("#confirmation").textContent.startsWith("SPREAD is resolved: Approve $")`)
	_, err = s.submitClaim("SPLIT-3", 2)
	require.NoError(t, err)
	s.clickElement(`nav a[href="#/queue"]`)
	s.waitForTexts("#queue td a, #queue .badge.held", "SPLIT-1", "Earlier dissent", "SPLIT-3", "Earlier dissent")
	s.clickElement("#take-next")
	for _, claimID := range []string{"SPLIT-1", "SPLIT-3"} {
		s.waitForTexts("h1, #decision", claimID+" Semantic commit Held", "Held: Approve $4,000.00")
		approvalCount, denialCount := s.countBallots(claimID)
		require.Contains(t, s.readTexts("#hold dd"), fmt.Sprintf("%s, attempt 1: %d approve and %d deny; a verdict needs 9.", claimID, approvalCount, denialCount))
		s.checkPage("earlier-dissent")
		s.clickElement(`[value="accept"]`)
		s.clickElement("#resolve-next")
	}
	s.waitForTexts("#confirmation, #queue .empty", "SPLIT-3 is resolved: Approve $4,000.00. No further claim is available.", "No claim is waiting for a person.")

	s.submitForm("#search", "SPLIT-2")
	s.waitForTexts("h1, #resolution .quoted, #history .panel-heading .muted", "SPLIT-2 Abort Resolved", escapeOverride(hostileText), "$1,234.50 is owed in all")
	require.Empty(t, s.readTexts("#actions"))
	s.verifyDownload("#resolution button")
	s.checkPage("resolved")
	s.submitForm("#search", "SPLIT-3")
	s.waitForTexts("h1, main .tabs a", "SPLIT-3 Semantic commit Held Resolved", "Attempt 1", "Attempt 2")
	s.clickElement("main .tabs a")
	s.waitForTexts("h1, #explanation h2, #actions", "SPLIT-3 Abort Resolved", "Why this attempt aborted")
}

func (s *session) checkReduction() {
	s.decideClaim("SPLIT-2~BULK", claim.Abort)
	s.submitForm("#search", "SPLIT-2~BULK")
	s.waitForTexts("#already-owed", "$1,234.50 is already owed on this history, and an approval or a denial replaces that total. To refuse only this amendment, keep the total.")
	require.Contains(s.t, s.readTexts("#explanation bdi"), "The model was too slow")
	s.clickElement(`[value="deny"]`)
	s.clickElement(`[value="SUSPECTED_FRAUD"]`)
	s.clickElement("#resolve")
	s.waitForTexts("#action-error", `This answer takes $1,234.50 from the earlier payout. To confirm that, select "Reduce the $1,234.50 that is already owed".`)
	s.checkPage("reduction")
	s.clickElement(`[name="reduction"]`)
	s.clickElement("#resolve")
	s.waitForTexts("#history .panel-heading .muted", "$0.00 is owed in all")
}

func (s *session) checkQueuePages(t *testing.T) {
	var group errgroup.Group
	for number := range 51 {
		group.Go(func() error {
			_, err := s.submitClaim(fmt.Sprint("BULK-", number), 1)
			return err
		})
	}
	require.NoError(t, group.Wait())
	s.decideClaim("SPLIT-4", claim.Abort)
	waitForRowCount := func(expected int) {
		s.waitForScript(fmt.Sprintf(`document.querySelectorAll("#queue tbody tr").length === %d`, expected))
	}
	s.clickElement("#back-to-queue")
	s.waitForTexts("#queue .panel-heading .muted", "52 waiting, oldest first")
	waitForRowCount(50)
	s.evaluateScript("scrollTo(0, 700), true")
	s.clickElement("#queue tr:last-child td a")
	s.waitForTexts("#explanation h2", "Why this attempt aborted")
	s.evaluateScript("history.back(), true")
	waitForRowCount(50)
	require.EqualValues(t, 700, s.evaluateScript("scrollY"))

	s.clickElement("#next-page")
	waitForRowCount(2)
	s.clickElement("#previous-page")
	waitForRowCount(50)
	oldestIDs := s.readTexts("#queue td a")[:3]
	s.clickElement("#take-next")
	for _, claimID := range oldestIDs {
		s.waitForTexts("h1", claimID+" Abort")
		s.clickElement("#skip")
	}
	s.clickElement("#back-to-queue")
	s.clickElement(`a[href="#/queue?cause=split_verdict"]`)
	s.waitForTexts("#queue td a", "SPLIT-4")
}

func (s *session) checkReadOnlyToken(t *testing.T) {
	tokens, err := deployment.OpenTokenStore(filepath.Join(s.cluster.Directory, "gateway"))
	require.NoError(t, err)
	secret, err := tokens.AddToken(deployment.Token{Name: "viewer", Scopes: []deployment.Scope{deployment.ScopeRead}}, false)
	require.NoError(t, err)
	s.clickElement("#sign-out")
	s.submitForm("#sign-in", secret)
	s.clickElement("#queue td a")
	s.waitForTexts("#no-audit, #narrative, #actions p, #actions button",
		"The narrative, the votes and the rationales need a token with the audit scope.", "Resolving a claim needs a token with the resolve scope.")
	s.waitForPolls("/progress") // Its banner would move the button from under the pointer.
	s.verifyDownload("#certificate button")
	s.checkPage("read-only")
}

func (s *session) checkFaults(t *testing.T) {
	const staleNotice = " The cluster's health is unknown, and this page is out of date."
	s.clickElement(`nav a[href="#/"]`)
	s.cluster.StopNode(12)
	s.waitForTexts("#replicas li.unresponsive strong", "12")
	s.cluster.StartNode(12)
	s.isFrozen.Store(true)
	s.waitForTexts(".stale #health.danger", "The gateway did not answer within 4 s."+staleNotice)
	s.checkPage("frozen")
	s.isFrozen.Store(false)
	s.cluster.StopGateway()
	s.waitForTexts(".stale #health.danger", "The gateway cannot be reached."+staleNotice)
	s.cluster.StartGateway()
	s.waitForTexts("body:not(.stale) :is(#review strong, #fault-budget)", "52", "Fault budget: 3 of 4 left")

	for index := range 5 {
		s.cluster.StopNode(index)
	}
	s.waitForTexts("#replicas li.unresponsive strong", "0", "1", "2", "3", "4")
	require.Regexp(t, `^Not deciding claims\. .* of the 13 nodes of committee 0 respond`, s.readTexts("#health.danger")[0])
	s.checkPage("no-quorum")
}
