package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
)

// Four replicas withhold their votes, so the commit needs a replica whose disk is wiped during its model call.
func TestWipedReplicaVotesOnClaimsInFlight(t *testing.T) {
	t.Parallel()
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.submitClaim(func(index int) ballotReplies {
			if firstFour.Contains(index) {
				return ballotReplies{{claim.Approve, infiniteLatency}}
			}
			return ballotReplies{{claim.Approve, 3 * time.Second}}
		})
		r.runFor(time.Second)
		r.wipeMachine(r.machines[12], 0)
		r.runFor(2 * time.Second)
		require.Positive(t, r.report.Counts[CoverageDetectedLoss])
	})
}

// The snapshot that the wiped replica installs holds the open tally, but not the text of its claim.
func TestReplicaVotesOnClaimsThatItsSnapshotSkipped(t *testing.T) {
	t.Parallel()
	runScripted(t, 1, 4, func(s *simulation) {
		added := s.addSubmission(&history{originalID: "skipped"}, "skipped", 1)
		for index, latency := range []time.Duration{infiniteLatency, time.Second, time.Second, 1500 * time.Millisecond} {
			added.replies[index] = ballotReplies{{claim.Approve, latency}}
		}
		require.NoError(t, s.machines[0].process.Submit(s.signBatch(added, nil).item))
		s.runFor(time.Second)
		s.wipeMachine(s.machines[3], 0)
		waitUntil(t, s, 10*time.Second, func() bool { return added.isCertified })
		require.Positive(t, s.machines[3].process.GetCounters().StateTransfers)
		require.Equal(t, []int{1, 2, 3}, added.decision.Supporters)
	})
}
