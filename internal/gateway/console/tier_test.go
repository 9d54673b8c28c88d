package console_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/testutil/selection"
	"github.com/lorvane/quorate/record"
)

func newLargeClaim(claimID string) *claim.Claim {
	subject := newClaim(claimID, 1)
	subject.Narrative, subject.ClaimedCents, subject.Coverage.LimitCents = "The garage burned down.", 200_000_000, 500_000_000
	return subject
}

func (s *session) openMissedTier(claimID string) {
	s.t.Helper()
	result, err := s.gateway.Decide(s.t.Context(), newLargeClaim(claimID))
	require.NoError(s.t, err)
	require.Equal(s.t, claim.VerdictCommit, result.Decision.Outcome)
	require.Equal(s.t, claim.MissedTier, result.Decision.Explanation.Obstacle)
	s.openClaim(s.cluster.Token, claimID)
}

func TestMissedTierCanPayNothingInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	for rulesVersion, expected := range map[uint32]struct{ choices, selectors []string }{
		4: {[]string{"Keep the total of $0.00", "Approve another total"}, []string{`[value="keep"]`}},
		5: {[]string{"Approve", "Deny"}, []string{`[value="deny"]`, `[value="SUSPECTED_FRAUD"]`}},
	} {
		t.Run(fmt.Sprint("rules version ", rulesVersion), func(t *testing.T) {
			s := startSessionWithRules(t, 13, 1, rulesVersion)
			s.openMissedTier("TIER-DENIALS")
			s.checkAtEachWidth(fmt.Sprint("tier-rules-", rulesVersion), func() { require.Equal(t, expected.choices, s.readTexts("#actions .choices span")) })
			if rulesVersion < 5 {
				denial := record.ResolutionRequest{ClaimID: "TIER-DENIALS", ExpectedSequence: 1, Verdict: claim.Deny, ReasonCodes: []string{"SUSPECTED_FRAUD"}}
				_, err := s.gateway.Resolve(t.Context(), denial, nil)
				require.ErrorContains(t, err, "must be the committed verdict")
			}
			for _, selector := range expected.selectors {
				s.clickElement(selector)
			}
			s.clickElement("#resolve")
			s.waitForTexts("h1, #history .panel-heading .muted", "TIER-DENIALS Verdict commit Resolved", "$0.00 is owed in all")
			s.clickElement("#back-to-queue")
			s.waitForTexts("#queue .empty", "No claim is waiting for a person.")
		})
	}
}

func TestMinorityAnswersAreMarkedInBrowser(t *testing.T) {
	selection.SkipUnlessSelected(t)
	s := startSessionWithRules(t, 13, 1, rules.LatestVersion)
	s.openMissedTier("TIER-AMOUNTS")
	s.checkAtEachWidth("minority", func() {
		assert.Len(t, s.readTexts("#answers td .badge.supporter"), 10)
		assert.Equal(t, []string{"Minority Replicas 4, 5, 6: Approve $12,000.00 (COVERED_LOSS)"}, s.readTexts("#differences li"))
		assert.Equal(t, []string{"4", "5", "6"}, s.readTexts("#amounts .minority text"))
		assert.Equal(t, []string{"0", "4"}, s.readTexts(`#rationales [aria-pressed="true"]`))
	})

	s.decideClaim("SPREAD", claim.VerdictCommit)
	s.submitForm("#search", "SPREAD")
	s.waitForTexts("h1", "SPREAD Verdict commit")
	assert.Empty(t, s.readTexts("#answers .badge:is(.supporter, .minority)"), "no amount has a majority")

	// An abort is decided once it is certain, so its counted ballots can be a tie.
	approvalCount, denialCount := s.countBallots("SPLIT")
	minorityCount := min(approvalCount, denialCount)
	if approvalCount == denialCount {
		minorityCount = 0
	}
	s.submitForm("#search", "SPLIT")
	s.waitForTexts("h1", "SPLIT Abort")
	assert.Len(t, s.readTexts("#answers td .badge.minority"), minorityCount)
}
