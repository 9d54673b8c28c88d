package console_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// editResponses passes each JSON object with which the gateway answers path to editBody.
func (s *session) editResponses(path string, editBody func(body map[string]any)) {
	s.interceptors.Store(path, interceptor(func(writer http.ResponseWriter, forward func(http.ResponseWriter)) {
		response, body := httptest.NewRecorder(), map[string]any{}
		if forward(response); response.Code != http.StatusOK || !assert.NoError(s.t, json.Unmarshal(response.Body.Bytes(), &body)) {
			panic(http.ErrAbortHandler)
		}
		editBody(body)
		_ = json.MarshalWrite(writer, body) // The page may have canceled its request.
	}))
}

// The proxy turns the first attempt into one that expired with a single approval, so no step depends on the order of the ballots.
func TestLateDenialsOfAnAbortInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decideClaim("SPLIT", claim.Abort)
	_, err := s.submitClaim("SPLIT", 2)
	require.NoError(t, err)
	finalized, err := s.gateway.WaitFinalized(t.Context(), "SPLIT", waitTimeout)
	require.NoError(t, err)
	require.Equal(t, claim.EarlierDissent, finalized.GetEffectiveDecision().Hold)
	s.editResponses("/v1/claims/SPLIT/history", func(history map[string]any) {
		aborted := history["results"].([]any)[0].(map[string]any)["decision"].(map[string]any)
		aborted["abort_reason"], aborted["ballots"] = "expired", map[string]any{"missing": []int{1, 2, 3}}
		delete(aborted, "explanation")
	})
	s.submitForm("#sign-in", s.cluster.Token)
	s.submitForm("#search", "SPLIT")
	s.waitForTexts("#hold dd:last-child", "SPLIT, attempt 1: Ballots that arrived after this abort count too. Read them before you decide.")

	setVerdicts := func(verdicts ...string) {
		s.editResponses("/v1/claims/SPLIT/audit", func(bundle map[string]any) {
			var votes []any
			for replica, verdict := range verdicts {
				votes = append(votes, map[string]any{"replica": replica, "late": replica > 0, "answer": map[string]any{"verdict": verdict, "payout_cents": 0, "reason_codes": []string{"CODE"}}})
			}
			bundle["votes"] = votes
		})
	}
	setVerdicts("approve", "deny", "approve", "deny")
	s.clickElement("#hold dd:last-child a")
	s.waitForTexts("#answers td .badge", "Voter", "Dissenter", "Late", "Dissenter")
	require.Equal(t, []string{"Dissenter Replicas 1, 3: Deny (CODE)"}, s.readTexts("#differences li"))

	setVerdicts("deny", "approve", "approve", "approve")
	s.submitForm("#search", "SPLIT")
	s.waitForTexts("#hold dd:last-child", "SPLIT, attempt 1: Ballots that arrived after this abort count too. Read them before you decide.")
	s.clickElement("#hold dd:last-child a")
	s.waitForTexts("#answers td .badge", "Minority", "Late", "Late", "Late")
	require.Empty(t, s.listErrors())
}

func TestAnswersKeepTheFamiliesOfTheirDecisionInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	result, err := s.submitClaim("BEFORE", 1)
	require.NoError(t, err)
	// Any three of the four replicas include one of the first two.
	replica, families := result.Decision.Supporters[0], []string{"a", "b"}
	s.cluster.ChangeMembership(s.openAdminSession(), cluster.Change{Action: cluster.SetFamily, Replica: replica, Family: "e"})
	s.submitForm("#sign-in", s.cluster.Token)
	s.waitForScript(`[...document.querySelectorAll("#replicas bdi")].some((label) => label.textContent.startsWith("e · T"))`)
	s.submitForm("#search", "BEFORE")
	s.waitForScript(`document.querySelector("#timeline table") !== null`)
	require.Regexp(t, "^"+families[replica]+"( · T|$)", s.readTexts("#answers thead .clipped")[replica])
	require.Empty(t, s.listErrors())
}
