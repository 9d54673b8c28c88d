package console_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

// waitForPolls returns once the page has received two further responses for path, and so has processed the first.
func (s *session) waitForPolls(path string) {
	s.t.Helper()
	s.evaluateScript("performance.clearResourceTimings(), true")
	s.waitForScript(fmt.Sprintf(`performance.getEntriesByType("resource").filter(({ name }) => new URL(name).pathname.endsWith(%q)).length >= 2`, path))
}

func (s *session) countRequests(path string) *atomic.Int32 {
	var requestCount atomic.Int32
	s.interceptors.Store(path, interceptor(func(writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		requestCount.Add(1)
		forward(writer)
	}))
	return &requestCount
}

func TestSignOutEndsActionsInProgress(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for button, delayedRoute := range map[string]string{"resolve": "resolution", "retry": "progress"} {
		t.Run(button, func(t *testing.T) {
			s := startSession(t, 1)
			s.decideClaim("BULK", claim.Abort)
			s.openClaim(s.cluster.Token, "BULK")
			s.selectDenial()
			submissionCount := s.countRequests("/v1/claims")
			answered, release := s.delayResponses("/v1/claims/BULK/" + delayedRoute)
			s.clickElement("#" + button)
			<-answered
			s.clickElement("#sign-out")
			s.submitForm("#sign-in", s.cluster.Token)
			release()
			s.waitForPolls("/v1/activity")
			require.Zero(t, submissionCount.Load(), "the retry must not use the token of the next sign-in")
			require.Empty(t, s.readTexts("#action-outcomes p"))
		})
	}
}

func TestOutdatedPageReadsEachChangeOnce(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decideClaim("PAID", claim.SemanticCommit)
	s.openClaim(s.cluster.Token, "PAID")
	readCount := s.countRequests("/v1/claims/PAID/history")
	s.decideClaim("PAID~1", claim.SemanticCommit)
	s.waitForTexts("#decision", "Outdated: Approve $4,000.00")
	expectedCount := readCount.Load()
	s.waitForPolls("/v1/claims/PAID/progress")
	require.Equal(t, expectedCount, readCount.Load())
	s.waitForTexts("#progress", "Attempt 1 of PAID~1 has since been decided: Approve $4,000.00. $4,000.00 is now owed in all. Reload")
}

func TestOpenPageKeepsItsInputWhenALeaseEnds(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decideClaim("BULK", claim.Abort)
	otherClient := s.cluster.NewClient()
	endLease := func(holder string) {
		_, err := otherClient.LeaseNext(t.Context(), holder, "", record.KindLateDissent)
		require.ErrorIs(t, err, client.ErrQueueEmpty)
	}
	s.submitForm("#sign-in", s.cluster.Token)
	s.clickElement(`nav a[href="#/queue"]`)
	s.clickElement("#take-next")
	s.selectDenial()
	endLease("default")
	_, err := otherClient.LeaseNext(t.Context(), "ada", "")
	require.NoError(t, err)
	s.waitForTexts("#progress", "ada is working on this claim.")
	endLease("ada")
	s.waitForTexts("#progress")
	s.clickElement("#resolve")
	s.waitForTexts("#confirmation", "BULK is resolved: Deny.")
}
