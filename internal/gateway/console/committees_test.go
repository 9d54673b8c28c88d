package console_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

func TestDegradedCommitteeIsNamedInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSessionWithRules(t, 13, 2, rules.LatestVersion)
	s.submitForm("#sign-in", s.cluster.Token)
	s.waitForTexts("#health", "Healthy. All 26 replicas are active.")
	s.cluster.StopNode(13 + 3)
	s.cluster.StopNode(13 + 4)
	s.checkAtEachWidth("degraded-committee", func() {
		s.waitForTexts("#health, main .tabs a, #replicas h2, #replicas .unresponsive strong",
			"Degraded. Of 13 replicas in committee 1: 2 unresponsive. 2 more can fail.", "Committee 0", "Committee 1 (degraded)", "Replicas of committee 1", "3", "4")
	})
	s.clickElement(`a[href="#/committees/0"]`)
	s.waitForTexts("#replicas h2, #replicas .unresponsive strong", "Replicas of committee 0")
}

func TestQueueOmitsUnavailableCommitteeInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSessionWithRules(t, 13, 2, rules.LatestVersion)
	var claimIDs [2][]string
	for index := 0; len(claimIDs[0])+len(claimIDs[1]) < 4; index++ {
		claimID := fmt.Sprint("SPLIT-", index)
		if committee := s.cluster.Config.FindCommittee(claimID); len(claimIDs[committee]) < 2 {
			s.decideClaim(claimID, claim.Abort)
			claimIDs[committee] = append(claimIDs[committee], claimID)
		}
	}
	for index := range 5 {
		s.cluster.StopNode(13 + index)
	}
	s.submitForm("#sign-in", s.cluster.Token)
	s.clickElement(`nav a[href="#/queue"]`)
	const warning = "This list is incomplete. Committee 1 has no quorum, so its claims are missing."
	s.checkAtEachWidth("partial-queue", func() { s.waitForTexts("#partial-queue, #queue td a", warning, claimIDs[0][0], claimIDs[0][1]) })

	status, _ := s.fetchQueuePage("")
	require.Equal(t, http.StatusServiceUnavailable, status, "a request without partial=true must not get a partial list")
	_, partialPage := s.fetchQueuePage("partial=true")
	require.Equal(t, []int{1}, partialPage.MissingCommittees)

	s.clickElement("#take-next")
	for _, claimID := range claimIDs[0] {
		s.waitForTexts("h1", claimID+" Abort")
		s.clickElement(`[value="deny"]`)
		s.clickElement(`[value="SUSPECTED_FRAUD"]`)
		s.clickElement("#resolve-next")
	}
	s.waitForTexts("#partial-queue, #queue .empty", warning, "No claim is waiting for a person in the available committees.")

	s.cluster.StartNode(13)
	s.waitForTexts("#partial-queue, #queue td a", claimIDs[1]...)
	_, nextPage := s.fetchQueuePage("after=" + partialPage.Cursor)
	require.Len(t, nextPage.Items, 2, "the cursor of a partial page must skip no item of the missing committee")
}

func (s *session) fetchQueuePage(query string) (status int, page client.QueuePage) {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, s.cluster.GatewayURL+"/v1/queue?"+query, nil)
	require.NoError(s.t, err)
	request.Header.Set("Authorization", "Bearer "+s.cluster.Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	require.NoError(s.t, json.UnmarshalRead(response.Body, &page))
	return response.StatusCode, page
}
