package console_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

func TestControlCharactersCannotReorderOrHideText(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	subject := newClaim("CONTROLS", 1)
	subject.Narrative = "Paid $\u202e1004\u202c and $\u200f1\u200f9 \U000e0041\u0085"
	subject.Coverage.Type = "auto\u2069\u202e"
	_, err := s.gateway.Decide(t.Context(), subject)
	require.NoError(t, err)
	s.openClaim(s.cluster.Token, "CONTROLS")

	const selector = "#claim > dl > dd:nth-of-type(2), #narrative"
	require.Equal(t, true, s.evaluateScript(fmt.Sprintf(`[...document.querySelectorAll(%q)].every((element) => {
		const [walker, range, boxes] = [document.createTreeWalker(element, NodeFilter.SHOW_TEXT), new Range(), []];
		while (walker.nextNode()) for (const { index } of walker.currentNode.data.matchAll(/\d/g)) {
			range.setStart(walker.currentNode, index);
			range.setEnd(walker.currentNode, index + 1);
			boxes.push(range.getBoundingClientRect());
		}
		return boxes.length > 1 && boxes.slice(1).every((box, index) => box.top > boxes[index].top + 5 || box.left > boxes[index].left);
	})`, selector)), "the digits must be drawn in the order of the text")
	require.Equal(t, []string{
		"auto[U+2069][U+202E], 2026-06-01 to 2027-05-31", "Paid $[U+202E]1004[U+202C] and $[U+200F]1[U+200F]9 [U+E0041][U+0085]",
	}, s.readTexts(selector))
}

func TestOpenPageOfSettledClaimReportsChanges(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 1)
	s.decideClaim("PAID", claim.SemanticCommit)
	s.openClaim(s.cluster.Token, "PAID")
	const selector = "#progress, #decision, #history .panel-heading .muted"
	s.waitForTexts(selector, "Approve $4,000.00", "$4,000.00 is owed in all")

	s.interceptors.Store("/v1/claims/PAID/progress", interceptor(func(writer http.ResponseWriter, _ func(http.ResponseWriter)) {
		writer.WriteHeader(http.StatusBadGateway)
	}))
	s.waitForTexts("#progress", "The gateway, or a proxy before it, answered with HTTP status 502. This page may be out of date.")
	s.interceptors.Clear()

	denial := record.ResolutionRequest{ClaimID: "PAID~1", ExpectedSequence: 1, Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}, AllowDecrease: true}
	_, err := s.gateway.Resolve(t.Context(), denial, newClaim("PAID~1", 1))
	require.NoError(t, err)
	s.waitForScript(`/^default resolved PAID~1 on .*: Deny. \$0.00 is now owed in all/.test(document.querySelector("#progress").textContent)`)
	s.decideClaim("PAID~2", claim.SemanticCommit)
	s.waitForTexts(selector, "Attempt 1 of PAID~2 has since been decided: Held: Approve $4,000.00. $0.00 is now owed in all. Reload",
		"Outdated: Approve $4,000.00", "$0.00 is owed in all")
	s.checkPage("outdated")
	s.clickElement("#progress button")
	s.waitForTexts(selector, "Superseded: Approve $4,000.00", "$0.00 is owed in all")
}

func TestPagesOfTwoCommitteesDuringOutages(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSession(t, 2)
	var claimIDs []string
	for index := 0; len(claimIDs) < 12; index++ {
		if claimID := fmt.Sprint("CLAIM-", index); s.cluster.Config.FindCommittee(claimID) == 1-len(claimIDs)/6 {
			claimIDs = append(claimIDs, claimID)
		}
	}
	times := map[string]int64{}
	for _, claimID := range claimIDs {
		result, err := s.submitClaim(claimID, 1)
		require.NoError(t, err)
		times[claimID] = result.Decision.Time.UnixMilli()
	}
	listTimes := func(claimIDs []string) (listed []int64) {
		for _, claimID := range claimIDs {
			listed = append(listed, times[claimID])
		}
		return listed
	}
	expectedTimes := slices.Sorted(slices.Values(listTimes(claimIDs)))[6:]
	slices.Reverse(expectedTimes)
	s.cluster.StopGateway()
	s.cluster.StartGateway()
	s.submitForm("#sign-in", s.cluster.Token)
	require.Eventually(t, func() bool { return slices.Equal(expectedTimes, listTimes(s.readTexts("#decisions a"))) }, waitTimeout, pollInterval)

	// Committee 0 loses its quorum, and claimIDs[0] belongs to committee 1.
	s.cluster.StopNode(0)
	s.cluster.StopNode(1)
	s.submitForm("#search", claimIDs[0])
	s.waitForTexts("#decision, #evidence > :last-child", "Approve $4,000.00", "The service cannot answer this request now. The console keeps trying.")
	s.cluster.StartNode(0)
	s.cluster.StartNode(1)
	s.waitForTexts("#evidence .empty", "No replica has been excluded.")

	for index := range s.cluster.Nodes {
		s.cluster.StopNode(index)
	}
	const hiddenEvents = "Events are hidden while the gateway cannot read the cluster."
	s.clickElement(`nav a[href="#/"]`)
	s.waitForTexts("#decisions .empty, #events .empty", "Decisions are hidden while the gateway cannot read the cluster.", hiddenEvents)
	s.clickElement(`nav a[href="#/events"]`)
	s.waitForTexts("main .empty", hiddenEvents)
}
