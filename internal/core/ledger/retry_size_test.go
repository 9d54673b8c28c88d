package ledger

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

func TestRulesVersionSelectsWhetherTheAttemptCountsTowardTheSize(t *testing.T) {
	for version, expected := range map[uint32]string{3: "INVALID_CLAIM", 4: "ADMITTED"} {
		f, largest := newFixtureWithRules(t, version), newClaim("A", 1)
		largest.Narrative += strings.Repeat("x", claim.MaxBytes-len(largest.Encode()))
		f.decideSubmission(f.newSubmission(largest), allAbstain)
		largest.Attempt = 2
		effects := f.executeSubmissions(f.newSubmission(largest))
		require.Equal(t, expected, getStatusName(t, effects), version)
		for _, attempt := range effects.Admitted {
			f.castBallots(attempt.Subject, allApprove)
			require.Equal(t, largest.Narrative, f.verifyAudit(1).Claim.Narrative)
		}
	}
}
