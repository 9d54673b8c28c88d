package calibration_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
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
		result, charged := c.scoreBallots(t, random, ballots, policy, 11, 12)
		for replica := range charged.All() {
			if result.Outcome == claim.SemanticCommit && decision.Agree(&ballots[replica].Form, &result.Form, policy) {
				chargedCount++
			}
		}
	}
	require.Zero(t, chargedCount)
}
