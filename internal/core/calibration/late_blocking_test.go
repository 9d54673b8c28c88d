package calibration_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
)

// Replica 4 returns from an outage, and contests every second claim that awaits it, together with replica 7.
func TestLateContestsCountAgainstAllMissedClaims(t *testing.T) {
	const awaitedCount = 400
	buildVotes := func(dissenters ...int) []calibration.Observation {
		votes := make([]calibration.Observation, 13)
		for replica := range votes {
			votes[replica] = calibration.Observation{Cast: true, Form: newApproval(400_000)}
		}
		for _, replica := range dissenters {
			votes[replica].Form = claim.Form{Verdict: claim.Deny, ReasonCodes: []string{"EXCLUDED_PERIL"}}
		}
		return votes
	}
	for missedCount, isMarked := range map[int]bool{awaitedCount: true, 50 * awaitedCount: false} {
		c, policy, timely := newCommittee(t, "{seed: 1}"), checker.GetDefaultPolicy(), buildVotes()
		timely[4] = calibration.Observation{}
		for range missedCount {
			c.Observe(timely, policy, unvotedTallies(0))
		}
		c.State = c.restoreState(t, c.Encode())
		for index := range awaitedCount {
			c.ObserveLateBlocking(4, buildVotes([]int{7, 4}[:1+index%2]...), policy, int64(awaitedCount-1-index))
		}
		require.Equal(t, isMarked, c.GetCorrelatedPairs() != nil, "after %d missed claims", missedCount)
	}
}
