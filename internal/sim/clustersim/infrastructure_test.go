package clustersim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// In this file all replicas are honest and all models approve, so a fault may delay a claim but
// must not abort it. The simulated network has no relay, which makes a partial partition last.

const (
	firstSite  = replicaset.Set(0b0_0000_0001_1111)
	secondSite = replicaset.Set(0b0_0001_1110_0000)
	thirdSite  = allReplicas &^ firstSite &^ secondSite
	// lightClaimInterval keeps claims in every stage at little cost.
	lightClaimInterval = 500 * time.Millisecond
	// absenceDelay is the silence after which a replica counts as crashed.
	absenceDelay = 20 * time.Second
)

func requireOnlyCommits(t *testing.T, maxNetworkDelay time.Duration, script func(*timedRun)) measurement {
	t.Helper()
	return requireOnlyCommitsWithOptions(t, buildTestOptions(t), maxNetworkDelay, script)
}

func requireOnlyCommitsWithOptions(t *testing.T, options Options, maxNetworkDelay time.Duration, script func(*timedRun)) measurement {
	t.Helper()
	claimCount := 0
	result, err := runTimed(options, maxNetworkDelay, 0, func(r *timedRun) {
		script(r)
		claimCount = len(r.claims)
	})
	require.NoError(t, err)
	t.Logf("%+v", result)
	require.Equal(t, map[claim.Outcome]int{claim.SemanticCommit: claimCount}, result.Outcomes)
	require.Empty(t, result.WaitingDefect)
	require.Equal(t, claimCount, result.OwedCount+result.WaitingCount)
	return result
}

func (r *timedRun) drawApproval(int) ballotReplies {
	return ballotReplies{{claim.Approve, r.drawDuration(500*time.Millisecond, maxModelLatency)}, {claim.Approve, time.Second}}
}

func approveQuickly(int) ballotReplies { return ballotReplies{{claim.Approve, 500 * time.Millisecond}} }

func (r *timedRun) cutLinks(first, second replicaset.Set) {
	r.network.blocked = map[link]bool{}
	for sender := range first.All() {
		for receiver := range second.All() {
			r.network.blocked[link{sender, receiver}], r.network.blocked[link{receiver, sender}] = true, true
		}
	}
	r.scheduleConnectionUpdate(maxDetectionDelay)
}

func TestPartitionAbortsNothing(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for name, sides := range map[string][2]replicaset.Set{
		"one replica reaches both halves": {0b0_0000_0011_1111, 0b1_1111_1000_0000},
		"one site reaches both others":    {secondSite, thirdSite},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireOnlyCommits(t, 40*time.Millisecond, func(r *timedRun) {
				r.scheduleAfter(3*time.Second, func() { r.cutLinks(sides[0], sides[1]) })
				r.scheduleAfter(28*time.Second, r.healPartition)
				r.runLoad(lightClaimInterval, 30*time.Second, r.drawApproval)
			})
		})
	}
}

// A site returns after it has been reported absent, and another one leaves at that moment.
func TestReturningSiteAbortsNothing(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	requireOnlyCommits(t, 40*time.Millisecond, func(r *timedRun) {
		r.cutLinks(thirdSite, firstSite|secondSite)
		r.runFor(absenceDelay - 10500*time.Millisecond)
		r.scheduleAfter(13*time.Second, func() { r.cutLinks(secondSite, firstSite|thirdSite) })
		r.scheduleAfter(22*time.Second, r.healPartition)
		r.runLoad(lightClaimInterval, 24*time.Second, r.drawApproval)
	})
}

// Blocks are ordered while shards are not stored, everywhere or everywhere but in one site.
func TestDispersalOutageAbortsNothing(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for name, replicas := range map[string]replicaset.Set{"twelve replicas": allReplicas &^ (1 << 6), "five replicas": firstSite} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireOnlyCommits(t, 40*time.Millisecond, func(r *timedRun) {
				for index := range replicas.All() {
					r.machines[index].dispersalOutage = dispersalOutage{r.now + 2*time.Second, r.now + r.drawDuration(25*time.Second, 30*time.Second)}
				}
				r.runLoad(lightClaimInterval, 4*time.Second, r.drawApproval)
				r.runFor(26 * time.Second)
			})
		})
	}
}

func TestPauseOfFiveReplicasAbortsNothing(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	requireOnlyCommits(t, 40*time.Millisecond, func(r *timedRun) {
		r.runLoad(peakClaimInterval, 4*time.Second, r.drawApproval)
		r.pauseReplicas(firstSite, 3*time.Minute)
		// A model call does not survive the pause, and starts again.
		for index := range firstSite.All() {
			r.machines[index].process.firstAnswerTime = r.now + 3*time.Minute + maxModelLatency
		}
		r.runFor(3 * time.Minute)
	})
}

func TestKilledReplicasAreAwaitedOnlyUntilTheyAreUnreachable(t *testing.T) {
	t.Parallel()
	for name, loadDuration := range map[string]time.Duration{"idle": 0, "peak": 2 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
				r.runFor(3 * time.Second)
				r.runLoad(peakClaimInterval, loadDuration, approveQuickly)
				// The client would send the claims again that the replicas have not proposed yet.
				r.runFor(peakClaimInterval)
				for index := range firstFour.All() {
					r.crashMachine(r.machines[index])
				}
				r.runLoad(peakClaimInterval, loadDuration+peakClaimInterval, approveQuickly)
			})
			require.Less(t, result.MaxWait, approveQuickly(0)[0].Latency+voting.UnreachableTimeout+250*time.Millisecond)
			require.Positive(t, result.WaitingCount)
		})
	}
}

func TestCappedReplicasCatchUpAfterBurst(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	options, garbageDepth := buildTestOptions(t), int(buildProductionParameters(0).garbageDepth)
	requireCatchUpAfterBurst(t, options, garbageDepth/2)
	// The lag exceeds garbageDepth only if the peers do not throttle their rounds.
	options.DisablesThrottling = true
	requireCatchUpAfterBurst(t, options, garbageDepth)
}

// requireCatchUpAfterBurst requires that replicas on links of 10 Mbit/s lag by over minLag commits, and then catch up.
func requireCatchUpAfterBurst(t *testing.T, options Options, minLag int) {
	requireOnlyCommitsWithOptions(t, options, 2*time.Millisecond, func(r *timedRun) {
		r.impaired = firstFour
		for index := range firstFour.All() {
			r.machines[index].limitBandwidth(10e6)
		}
		getLag := func() (commitCount int) {
			for index := range firstFour.All() {
				commitCount = max(commitCount, int(r.machines[12].process.observed.commitIndex)-int(r.machines[index].process.observed.commitIndex))
			}
			return commitCount
		}
		r.client.narrative = strings.Repeat("Water damage. ", 3500)
		for range 150 {
			r.submitClaim(approveQuickly)
		}
		r.client.narrative = ""
		r.runLoad(peakClaimInterval, 4*time.Second, approveQuickly)
		require.Greater(t, getLag(), minLag)
		for deadline := r.now + 30*time.Second; getLag() > 4; r.runLoad(peakClaimInterval, time.Second, approveQuickly) {
			require.Less(t, r.now, deadline, "the lag is %d commits", getLag())
		}
		t.Logf("caught up at %v", r.now)
	})
}
