package clustersim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// Four replicas are down in these runs, so every round needs slowedReplica.
const (
	slowedReplica      = 4
	heavyClaimInterval = time.Second / 300
)

// runWithoutSpareReplicas also returns the duration of the longest round.
func runWithoutSpareReplicas(t *testing.T, script func(*timedRun)) (result measurement, maxRoundTime time.Duration) {
	result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
		for index := range firstFour.All() {
			r.crashMachine(r.machines[index])
		}
		r.runFor(maxDetectionDelay)
		var pollRound func(round uint64, startTime time.Duration)
		pollRound = func(round uint64, startTime time.Duration) {
			if currentRound := r.machines[12].process.GetRound(); currentRound != round {
				round, startTime = currentRound, r.now
			}
			maxRoundTime = max(maxRoundTime, r.now-startTime)
			r.scheduleAfter(pollInterval, func() { pollRound(round, startTime) })
		}
		pollRound(0, r.now)
		script(r)
	})
	require.NoError(t, err)
	t.Logf("the longest round takes %v and the longest wait %v; outcomes: %v", maxRoundTime, result.MaxWait, result.Outcomes)
	return result, maxRoundTime
}

func approveAtMaxLatency(int) ballotReplies { return ballotReplies{{claim.Approve, maxModelLatency}} }

func TestRoundsContinueOnALinkThatIsSlowerThanTheLoad(t *testing.T) {
	selection.SkipUnlessSelected(t)
	_, maxRoundTime := runWithoutSpareReplicas(t, func(r *timedRun) {
		r.machines[slowedReplica].limitBandwidth(2_000_000)
		r.runLoad(heavyClaimInterval, 6*time.Second, approveAtMaxLatency)
	})
	require.Less(t, maxRoundTime, 3*time.Second)
}

// slowDownAfterAdmissions leaves 1,800 admitted claims whose votes need over a minute on the link of slowedReplica.
func (r *timedRun) slowDownAfterAdmissions() {
	r.client.narrative = "Water damage."
	r.runLoad(heavyClaimInterval, 6*time.Second, approveAtMaxLatency)
	r.runFor(time.Second)
	r.machines[slowedReplica].limitBandwidth(100_000)
}

func TestAdmittedClaimsAreDecidedInTimeAfterALastingSlowdown(t *testing.T) {
	selection.SkipUnlessSelected(t)
	result, _ := runWithoutSpareReplicas(t, (*timedRun).slowDownAfterAdmissions)
	require.Less(t, result.MaxAdmissionDelay, time.Second)
	knownissue.ExpectFailure(t, "slowdown-delays-admitted-claims.md", func(t testing.TB) {
		require.LessOrEqual(t, result.MaxWait, unansweredWaitLimit)
	})
}
