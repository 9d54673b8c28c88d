package console_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/cli/admin"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

// openClaim signs in with secret, and waits for the page of claimID.
func (s *session) openClaim(secret, claimID string) {
	s.t.Helper()
	s.submitForm("#sign-in", secret)
	s.submitForm("#search", claimID)
	s.waitForScript(fmt.Sprintf(`document.querySelector("main h1")?.firstChild.data === %q && document.querySelector("main :disabled") === null`, claimID))
}

// addAdjusterToken adds a token without the audit scope.
func (s *session) addAdjusterToken(name string) (secret string, revokeToken func()) {
	tokens, err := deployment.OpenTokenStore(filepath.Join(s.cluster.Directory, "gateway"))
	require.NoError(s.t, err)
	secret, err = tokens.AddToken(deployment.Token{Name: name, Scopes: []deployment.Scope{deployment.ScopeRead, deployment.ScopeResolve}}, false)
	require.NoError(s.t, err)
	return secret, func() {
		_, err := tokens.RevokeTokens(name, false)
		assert.NoError(s.t, err)
	}
}

func (s *session) openAdminSession() *admin.Session {
	opened, err := admin.Open(filepath.Join(s.cluster.Directory, "admin"), slog.New(slog.DiscardHandler))
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

// delayResponses withholds the responses for path until release is called. answered is closed once the gateway has sent one.
func (s *session) delayResponses(path string) (answered <-chan struct{}, release func()) {
	answeredChannel, released := make(chan struct{}), make(chan struct{})
	markAnswered, release := sync.OnceFunc(func() { close(answeredChannel) }), sync.OnceFunc(func() { close(released) })
	s.t.Cleanup(release)
	s.interceptors.Store(path, interceptor(func(writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		response := httptest.NewRecorder()
		func() {
			defer markAnswered()
			forward(response)
		}()
		<-released
		writer.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(writer)
	}))
	return answeredChannel, release
}

// reopenUntilVisible loads the page of claimID until it has selector. A node can answer a read before it has executed an admin command.
func (s *session) reopenUntilVisible(claimID, selector string) {
	s.t.Helper()
	for deadline := time.Now().Add(waitTimeout); len(s.readTexts(selector)) == 0; {
		require.True(s.t, time.Now().Before(deadline), "the page of %s has no %s", claimID, selector)
		s.submitForm("#search", claimID)
		s.waitForTexts("h1", claimID+" Abort")
	}
}

func (s *session) selectDenial() {
	s.clickElement(`[value="deny"]`)
	s.clickElement(`[value="SUSPECTED_FRAUD"]`)
}

func TestDoubleClickDoesNotReachTheNextClaim(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decideClaim("BULK-1", claim.Abort)
	s.decideClaim("BULK-2", claim.Abort)
	s.openClaim(s.cluster.Token, "BULK-1")
	s.selectDenial()
	// The timers of the activation delay are suspended, so that the clicks precede its end on any machine.
	s.evaluateScript(`{
		const [startTimer, callbacks] = [setTimeout, []];
		window.setTimeout = (callback, delay) => delay === 1000 ? callbacks.push(callback) : startTimer(callback, delay);
		window.resumeTimers = () => { window.setTimeout = startTimer; callbacks.forEach((callback) => callback()); };
		true;
	}`)
	s.clickElement("#resolve-next")
	s.waitForTexts("h1", "BULK-2 Abort")
	s.evaluateScript(`document.querySelector("#skip").addEventListener("click", () => { window.wasSkipped = true; }), true`)
	for _, selector := range []string{`[value="deny"]`, `[value="approve"] + span`, "#actions textarea", "#skip"} {
		s.sendSecondClick(selector)
		require.Equal(t, true, s.evaluateScript(`document.querySelector("#actions :is(:checked, :focus)") === null && !window.wasSkipped`), selector)
	}
	s.evaluateScript("resumeTimers(), true")
	s.sendSecondClick(`[value="deny"]`)
	s.waitForScript(`document.querySelector('[value="deny"]').checked`)
	s.clickElement("#skip")
	s.waitForTexts("#confirmation, #queue td a", "No claim is available after those that you skipped. Take next starts again with the oldest.", "BULK-2")
}

func TestDraftFollowsItsHistoryAndItsToken(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	readNote := func() any { return s.evaluateScript(`document.querySelector("#actions textarea").value`) }
	secret, revokeToken := s.addAdjusterToken("first")
	s.decideClaim("BULK", claim.Abort)
	s.openClaim(secret, "BULK")
	s.selectDenial()
	s.runActions(chromedp.SendKeys(chromedp.CSS("#actions textarea"), "Invoice checked."))
	s.decideClaim("BULK~1", claim.Abort)
	s.clickElement("#progress button")
	s.clickElement("#open-item a")
	s.waitForScript(`document.querySelector("#actions textarea:enabled") !== null`)
	require.Equal(t, "Invoice checked.", readNote())
	require.Empty(t, s.readTexts("#actions :checked"))

	s.evaluateScript(`document.querySelector("#actions textarea").focus(), true`)
	revokeToken()
	s.waitForTexts("h1", "Sign in")
	require.Empty(t, s.readTexts("#sign-in :focus"))
	s.openClaim(s.cluster.Token, "BULK~1")
	require.Empty(t, readNote())
}

func TestOutcomeOfResolutionOutlivesItsPage(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	for index := range 4 {
		s.decideClaim(fmt.Sprint("BULK-", index), claim.Abort)
	}
	secret, revokeToken := s.addAdjusterToken("first")
	s.openClaim(secret, "BULK-0")
	s.selectDenial()
	answered, release := s.delayResponses("/v1/claims/BULK-0/resolution")
	s.clickElement("#resolve")
	<-answered
	s.clickElement("#skip")
	s.waitForTexts("h1", "BULK-1 Abort")
	release()
	s.waitForTexts("#action-outcomes p", "BULK-0 is resolved: Deny. Dismiss")
	s.clickElement("#action-outcomes button")

	// The first request is saved and its response is lost. The token is revoked before the second.
	s.selectDenial()
	s.interceptors.Store("/v1/claims/BULK-1/resolution", interceptor(func(writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		forward(httptest.NewRecorder())
		writer.WriteHeader(http.StatusBadGateway)
	}))
	s.clickElement("#resolve")
	s.waitForScript(`document.querySelector("#action-error").textContent.endsWith("it is safe to send it again.")`)
	s.interceptors.Store("/v1/claims/BULK-1/resolution", interceptor(func(writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		revokeToken()
		forward(writer)
	}))
	s.clickElement("#resolve")
	s.waitForTexts("#action-outcomes p, h1", "BULK-1: This request was refused, but the earlier one may have taken effect. "+
		"The gateway refused that token. It is mistyped, expired or revoked. Dismiss", "Sign in")
	s.requireSettled("BULK-1", 0, "")
	s.clickElement("#action-outcomes button")

	// The token is revoked while its resolution is in flight.
	secret, revokeSecondToken := s.addAdjusterToken("second")
	s.openClaim(secret, "BULK-2")
	s.selectDenial()
	answered, release = s.delayResponses("/v1/claims/BULK-2/resolution")
	s.clickElement("#resolve-next")
	<-answered
	revokeSecondToken()
	s.waitForTexts("h1", "Sign in")
	release()
	s.waitForTexts("#action-outcomes p", "BULK-2 is resolved: Deny. Dismiss")
}

func TestSizeLimitsAreNamedBeforeSending(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	subject := newClaim("BULK", 1)
	subject.Narrative += strings.Repeat("x", claim.MaxBytes-len(subject.Encode()))
	_, err := s.gateway.Decide(t.Context(), subject)
	require.NoError(t, err)
	s.openClaim(s.cluster.Token, "BULK")
	s.clickElement("#retry")
	s.waitForTexts(`main .tabs [aria-current="true"], #retry`, "Attempt 2", "Retry")
	s.selectDenial()
	note := strings.Repeat("é", record.MaxNoteBytes/2)
	s.fillInput("note", note+"x")
	s.clickElement("#resolve")
	s.waitForTexts("#action-error", "Shorten the note. It has 4,097 bytes, and the limit is 4,096.")
	s.fillInput("note", note)
	s.clickElement("#resolve")
	s.waitForTexts("#resolution .quoted", note)
}

func TestDroppedClaimOffersOnlyChoicesThatWork(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decideClaim("BULK-1", claim.Abort)
	last, err := s.submitClaim("BULK-2", 1)
	require.NoError(t, err)
	horizon := last.Decision.Time
	for index := 0; !horizon.After(last.Decision.Time); index++ {
		later, err := s.submitClaim(fmt.Sprint("LATER-", index), 1)
		require.NoError(t, err)
		horizon = later.Decision.Time
	}
	_, err = s.openAdminSession().SetRetention(t.Context(), horizon, true)
	require.NoError(t, err)
	secretWithoutAudit, _ := s.addAdjusterToken("first")
	for claimID, secret := range map[string]string{"BULK-1": s.cluster.Token, "BULK-2": secretWithoutAudit} {
		s.openClaim(secret, claimID)
		s.reopenUntilVisible(claimID, "#claim-required")
		require.Equal(t, []string{"Keep the total of $0.00"}, s.readTexts("#actions .choices span"))
		s.checkPage("dropped")
		s.clickElement(`[value="keep"]`)
		s.clickElement("#resolve")
		s.waitForTexts("h1", claimID+" Abort Resolved")
		s.requireSettled(claimID, 0, record.KeepTotal)
		s.clickElement("#sign-out")
	}
}

func TestCodeOfEarlierPolicyIsUsableWithoutAuditScope(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decideClaim("BULK", claim.Abort)
	document := strings.ReplaceAll(string(checker.GetDefaultPolicy().GetDocument()), "SUSPECTED_FRAUD", "RENAMED_CODE")
	_, err := s.openAdminSession().SetPolicy(t.Context(), []byte(document))
	require.NoError(t, err)
	secret, _ := s.addAdjusterToken("first")
	s.openClaim(secret, "BULK")
	s.reopenUntilVisible("BULK", `#actions:has([name="deny-other-codes"])`)
	s.clickElement(`[value="deny"]`)
	s.fillInput("deny-other-codes", " SUSPECTED_FRAUD, ")
	s.clickElement("#resolve")
	s.waitForTexts("#resolution code", "SUSPECTED_FRAUD")
}

func TestClaimPageShowsALegalHoldAndAnErasure(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decideClaim("BULK-1", claim.Abort)
	_, err := s.gateway.Resolve(t.Context(), record.ResolutionRequest{ClaimID: "BULK-1", ExpectedSequence: 1, Action: record.KeepTotal, Note: "A private note."}, nil)
	require.NoError(t, err)
	session := s.openAdminSession()
	changeHistory := func(action string) {
		require.Eventually(t, func() bool {
			_, err := session.ChangeHistory(t.Context(), action, "BULK-1")
			return err == nil
		}, time.Minute, 100*time.Millisecond)
	}
	changeHistory(record.ActionAddLegalHold)
	s.openClaim(s.cluster.Token, "BULK-1")
	s.waitForTexts("#resolution .quoted", "A private note.")
	require.Contains(t, s.readTexts("#legal-hold")[0], "under a legal hold since")
	changeHistory(record.ActionRemoveLegalHold)
	changeHistory(record.ActionEraseHistory)
	s.clickElement("#sign-out")
	s.openClaim(s.cluster.Token, "BULK-1")
	s.waitForTexts("#resolution p.muted", "The note was erased.")
	require.Contains(t, s.readTexts("#erased")[0], "This history was erased")
	s.checkPage("erased")
}
