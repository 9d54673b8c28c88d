package calibration_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// The honest amounts exceed one window, and the claim is decided without the answers of the last two replicas.
func TestLateBallotsChargeNoReplicaThatAgreesWithTheCommit(t *testing.T) {
	c, policy, chargedCount := newCommittee(t, "{seed: 1}"), checker.GetDefaultPolicy(), 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 3))
		ballots := make([]decision.Ballot, 13)
		for replica := range ballots {
			ballots[replica] = decision.Ballot{Cast: true, Form: newApproval(394_000 + random.Int64N(14_000))}
		}
		timely := slices.Clone(ballots)
		timely[11].Form, timely[12].Form = claim.Form{}, claim.Form{}
		result, _ := c.scoreBallots(t, random, timely, policy)
		_, charged := c.scoreBallots(t, random, ballots, policy)
		for replica := range charged.All() {
			if result.Outcome == claim.SemanticCommit && decision.Agree(&ballots[replica].Form, &result.Form, policy) {
				chargedCount++
			}
		}
	}
	t.Logf("chargedCount is %d", chargedCount)
	knownissue.ExpectFailure(t, "bug-liars-correlate-honest-pair.md", func(t testing.TB) { require.Zero(t, chargedCount) })
}
