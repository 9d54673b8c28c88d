package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/verify"
)

func newFixtureWithFrequentBlockers(t *testing.T) *fixture {
	f := newFixtureWithRules(t, 4)
	// The two replicas have already used the allowance for a run of similar claims.
	var stored wire.CalibrationState
	require.NoError(t, stored.UnmarshalVT(f.state.Calibration.Encode()))
	for _, replica := range []int{0, 4} {
		stored.Replicas[replica].DetectorSums[2] = f.GetRules().Calibration.VerdictBlockingDetector.Limit - 20*rules.OneVote
	}
	restored, err := calibration.Restore(f.state.Membership, wire.Encode(&stored))
	require.NoError(t, err)
	*f.state.Calibration = *restored
	f.state.Calibration.SetParameters(&f.GetRules().Calibration)
	return f
}

func TestPairThatOftenBlocksFormsNoContest(t *testing.T) {
	f := newFixtureWithFrequentBlockers(t)
	decideClaim := func(claimID string, dissenters ...int) {
		subject := f.admitClaim(claimID, 1)
		f.executeRound(dissenters, f.encodePinnedVote(subject, denial))
		var supporters []int
		for replica := range replicaCount {
			if f.NeedsVote(subject, replica) {
				supporters = append(supporters, replica)
			}
		}
		f.executeRound(supporters, f.encodePinnedVote(subject, approval))
	}
	auditClaim := func(claimID string) *verify.AuditBundle {
		return f.verifyAudit(f.getState(claimID).Attempts[0].GetRecordIndex())
	}
	for index := 0; f.GetStatus().Replicas[0].CorrelatedWith == nil; index++ {
		require.Less(t, index, 50)
		decideClaim(fmt.Sprint("blocked", index), 0, 4)
		for repetition := range 3 {
			decideClaim(fmt.Sprint("unanimous", index, "-", repetition))
		}
	}
	f.restartFromSnapshot()
	decideClaim("pair", 0, 4)
	decideClaim("other", 0, 7)
	require.Zero(t, f.GetStatus().FaultBudget.Abstaining)
	require.Equal(t, claim.Contested, auditClaim("other").Result.Decision.AbortReason)
	bundle := auditClaim("pair")
	require.Equal(t, claim.SemanticCommit, bundle.Result.Decision.Outcome)
	require.Equal(t, [][2]int{{0, 4}}, bundle.Inputs.CorrelatedPairs)

	verifier, err := verify.New(f.state.Config)
	require.NoError(t, err)
	for expected, pairs := range map[string][][2]int{"certified votes_digest": {{0, 4}, {1, 5}}, "distinct pairs": {{0, 4}, {0, 4}}, "replicas 0 to 12": {{0, 13}}} {
		bundle.Inputs.CorrelatedPairs = pairs
		require.ErrorContains(t, verifier.VerifyAudit(bundle), expected)
	}
}

func TestPairThatBlocksWithDifferentReasonsBecomesCorrelated(t *testing.T) {
	f := newFixtureWithFrequentBlockers(t)
	for index := 0; f.decidePattern(fmt.Sprint("blocked", index), "DAAAEAA-AA-AA").Outcome == claim.Abort; index++ {
		require.Less(t, index, 50)
	}
	require.Equal(t, []int{4}, f.GetStatus().Replicas[0].CorrelatedWith)
}
