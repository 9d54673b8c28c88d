package clustersim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// decideWithDistantDissenters adds the one-way linkDelay to the links of dissenters, and submits a claim that
// they deny after loadDuration of the peak load. It returns the number of claims that are not owed in the end.
func decideWithDistantDissenters(t *testing.T, linkDelay, idleDuration, loadDuration time.Duration) int {
	result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, 0, func(r *timedRun) {
		r.impaired = dissenters
		for index := range dissenters.All() {
			r.machines[index].siteDelay = linkDelay
		}
		r.runFor(idleDuration)
		r.runLoad(peakClaimInterval, loadDuration, approveQuickly)
		r.submitClaim(func(index int) ballotReplies {
			if dissenters.Contains(index) {
				return ballotReplies{{claim.Deny, 500 * time.Millisecond}}
			}
			return approveQuickly(index)
		})
		r.runLoad(peakClaimInterval, r.parameters.expiry, approveQuickly)
	})
	require.NoError(t, err)
	t.Logf("outcomes %v, longest wait %v", result.Outcomes, max(result.MaxWait, result.MaxUnansweredWait))
	require.Less(t, max(result.MaxWait, result.MaxUnansweredWait), unansweredWaitLimit)
	require.Empty(t, result.WaitingDefect)
	return result.Outcomes[claim.Abort] + result.Outcomes[claim.SemanticCommit] - result.OwedCount
}

func TestDissentOfDistantReplicasPreventsThePayment(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, test := range []struct{ linkDelay, idleDuration, loadDuration time.Duration }{
		{1600 * time.Millisecond, 0, 3 * time.Second},
		{3 * time.Second, 0, 15 * time.Second},
		{4500 * time.Millisecond, 0, 0},
		{4500 * time.Millisecond, 15 * time.Second, 0},
	} {
		t.Run(fmt.Sprintf("delay %v, idle %v, load %v", test.linkDelay, test.idleDuration, test.loadDuration), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, 1, decideWithDistantDissenters(t, test.linkDelay, test.idleDuration, test.loadDuration))
		})
	}
}

const splittingLeaders, lastFiveReplicas = replicaset.Set(0b1_0101), replicaset.Set(0b1_1111_0000_0000)

// buildSplitSlotRules makes splittingLeaders withhold their votes and leave their slots undecided.
// byzantine and receivers must together be a quorum.
func buildSplitSlotRules(byzantine, receivers replicaset.Set) []attackRule {
	return []attackRule{
		{Action: actionDrop, Senders: splittingLeaders, Receivers: allReplicas &^ byzantine, Kinds: ^getKind("status")},
		{Action: actionForge, Senders: splittingLeaders, Receivers: receivers, Endorsees: lastFiveReplicas},
	}
}

// runByzantineLag makes one Byzantine leader delay its blocks to throttle the rounds, and the other three split their slots.
// It checks every bound but waitLimit, and returns the longest wait.
func runByzantineLag(t *testing.T, options Options, maxNetworkDelay time.Duration) time.Duration {
	const laggingAuthor = 1 << 6
	var roundTime time.Duration
	result, err := runTimed(options, maxNetworkDelay, chainedLeaders, func(r *timedRun) {
		delayRule := attackRule{Action: actionDelay, Senders: laggingAuthor, Receivers: allReplicas, Kinds: kindOwnBlock, Delay: 10 * time.Second}
		startAttack(newCoalition(r), completeRules(append(buildSplitSlotRules(chainedLeaders, lastFiveReplicas), delayRule)...))
		r.runLoad(lightClaimInterval, 11*time.Second, approveQuickly)
		roundTime = r.measureRoundTime(20 * time.Second)
	})
	require.NoError(t, err)
	t.Logf("round time %v, pause %v, wait %v", roundTime, result.MaxPause, result.MaxWait)
	require.Greater(t, roundTime, 3*buildProductionParameters(0).minRoundInterval)
	require.Empty(t, result.Mismatches)
	require.Zero(t, result.FalselySlow)
	require.Less(t, result.MaxPause, pauseLimit)
	return result.MaxWait
}

func TestByzantineLagKeepsTheWaitBounded(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, maxNetworkDelay := range []time.Duration{2 * time.Millisecond, 60 * time.Millisecond} {
		t.Run(maxNetworkDelay.String(), func(t *testing.T) {
			t.Parallel()
			require.Less(t, runByzantineLag(t, buildTestOptions(t), maxNetworkDelay), waitLimit)
		})
	}
}

func TestByzantineLagAcrossSitesKeepsTheWaitBoundedOnOtherSeeds(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	var maxWait time.Duration
	for seed := uint64(5006); seed < 5026 && maxWait < waitLimit; seed++ {
		maxWait = runByzantineLag(t, buildOptions(seed, productionReplicaCount), 60*time.Millisecond)
	}
	knownissue.ExpectFailure(t, "liars-exceed-the-wait-across-sites.md", func(t testing.TB) { require.Less(t, maxWait, waitLimit) })
}

// isDistantBallotOrdered reports whether the ballot of a replica with the one-way linkDelay is ordered within
// timeout, while three Byzantine leaders split their slots and withhold their blocks from it. With reconnects,
// its connections are newer than the delay.
func isDistantBallotOrdered(t *testing.T, linkDelay time.Duration, reconnects bool, timeout time.Duration) (isOrdered bool) {
	const distantIndex = 7
	_, err := runTimed(buildTestOptions(t), 2*time.Millisecond, splittingLeaders, func(r *timedRun) {
		startAttack(newCoalition(r), completeRules(buildSplitSlotRules(splittingLeaders, lastFiveReplicas|1<<6)...))
		r.impaired, r.machines[distantIndex].siteDelay = 1<<distantIndex, linkDelay
		if reconnects {
			r.cutLinks(r.impaired, allReplicas&^r.impaired)
			r.runFor(maxDetectionDelay)
			r.healPartition()
		}
		r.runLoad(peakClaimInterval, 3*linkDelay, approveQuickly)
		lastClaim := r.claims[len(r.claims)-1]
		t.Logf("link delay %v, round time %v", linkDelay, r.measureRoundTime(timeout))
		for key, position := range r.signed.votePositions {
			if key.process == r.machines[distantIndex].process && key.subject == string(lastClaim.subject[:]) {
				isOrdered = isOrdered || r.signed.blocks[position.block.Digest].commitRound != 0
			}
		}
	})
	require.NoError(t, err)
	return isOrdered
}

func TestBallotOfDistantReplicaIsOrderedDespiteWithheldBlocks(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	expiry := buildProductionParameters(0).expiry
	require.True(t, isDistantBallotOrdered(t, 100*time.Millisecond, false, expiry))
	require.True(t, isDistantBallotOrdered(t, 1600*time.Millisecond, true, expiry))
	// The replica must first measure the risen round trip, so its ballot is late.
	require.True(t, isDistantBallotOrdered(t, 2500*time.Millisecond, false, 90*time.Second))
}

// After an outage of prunedOutageDuration under the peak load, the peers have pruned the rounds that the replica lacks.
const prunedOutageDuration = 100 * time.Second

// isReadyAfterRestart reports whether a replica with the one-way linkDelay is ready recoveryTimeout after an outage under the peak load.
// It requires that a ready replica has made a state transfer if outageDuration is at least prunedOutageDuration.
func isReadyAfterRestart(t *testing.T, linkDelay, outageDuration, recoveryTimeout time.Duration) (hasRecovered bool) {
	const distantIndex = 7
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.impaired, r.machines[distantIndex].siteDelay = 1<<distantIndex, linkDelay
		r.options.HasProductionTransfers = outageDuration >= prunedOutageDuration
		r.restartMachine(r.machines[distantIndex], outageDuration)
		r.runLoad(peakClaimInterval, outageDuration+recoveryTimeout, approveQuickly)
		if hasRecovered = isReady(r.machines[distantIndex]); hasRecovered && outageDuration >= prunedOutageDuration {
			require.Positive(t, r.machines[distantIndex].process.GetCounters().StateTransfers)
		}
	})
	return hasRecovered
}

func TestRestartOfDistantReplicaCompletesUnderLoad(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	for _, linkDelay := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, time.Second, 1600 * time.Millisecond} {
		require.True(t, isReadyAfterRestart(t, linkDelay, 12*time.Second, 30*time.Second), linkDelay)
	}
}

func TestDistantReplicaRecoversFromALongOutageUnderLoad(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	require.True(t, isReadyAfterRestart(t, 300*time.Millisecond, 70*time.Second, time.Minute))
	require.True(t, isReadyAfterRestart(t, 1600*time.Millisecond, 70*time.Second, time.Minute))
}

func TestDistantReplicaRecoversFromASnapshotUnderLoad(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	require.True(t, isReadyAfterRestart(t, 300*time.Millisecond, prunedOutageDuration, time.Minute))
	require.True(t, isReadyAfterRestart(t, 1600*time.Millisecond, prunedOutageDuration, time.Minute))
	require.True(t, isReadyAfterRestart(t, 3500*time.Millisecond, prunedOutageDuration, 2*time.Minute))
}

// Four Byzantine replicas send only statuses, so each round takes the round trip of the distant replica.
func TestQuorumWithADistantReplicaAddsOnlyItsRoundTrips(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	// The claim and the reports of its window each wait for up to three rounds, and the certificate for one more round trip.
	const distantIndex, roundCount = 7, 7
	for _, linkDelay := range []time.Duration{250 * time.Millisecond, 750 * time.Millisecond} {
		result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, firstFour, func(r *timedRun) {
			startAttack(newCoalition(r), completeRules(sendOnlyStatuses))
			r.impaired, r.machines[distantIndex].siteDelay = 1<<distantIndex, linkDelay
			r.runLoad(lightClaimInterval, 40*lightClaimInterval, approveQuickly)
		})
		require.NoError(t, err)
		require.Equal(t, map[claim.Outcome]int{claim.SemanticCommit: 40}, result.Outcomes)
		require.Less(t, result.MaxWait, answerWindow+roundCount*2*(linkDelay+maxLocalDelay))
	}
}

func TestPartitionedReplicaDoesNotHaltOnTheCheckpointOfAGateway(t *testing.T) {
	t.Parallel()
	runRestore(t, 1, 4, 600, func(r *restore) {
		r.decideClaims(1)
		r.partitionNetwork(func(m *machine) bool { return m.index == 3 }, false)
		r.runUnderLoad(40 * time.Second)
		require.Less(t, r.machines[3].process.GetLedger().GetLogSize(), r.machines[0].process.GetCertified().Size)
		r.exchangeHistory(&wire.HistoryReport{Checkpoints: [][]byte{r.machines[0].process.GetCertified().Note}})
		r.runFor(10 * time.Second)
		require.NoError(t, r.machines[3].process.GetLogProblem())
		r.healPartition()
		r.decideClaims(1)
	})
}

// Each response holds at most responseBytes, as if it had to fit into a TCP window that does not grow.
func TestPeersThrottleForAReplicaThatFetchesSlowerThanTheirRounds(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	const distantIndex, responseBytes = 7, 192 << 10
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		distant := r.machines[distantIndex]
		r.impaired, distant.siteDelay, r.options.HasProductionTransfers = 1<<distantIndex, 1600*time.Millisecond, true
		r.network.intercept = func(_ *machine, content *wire.PeerMessage, _ func()) bool {
			if request := content.GetSyncRequest(); request != nil {
				request.MaxBytes = min(request.MaxBytes, responseBytes)
			}
			return false
		}
		r.restartMachine(distant, 35*time.Second)
		r.runLoad(peakClaimInterval, 36*time.Second, approveQuickly)
		for elapsed := time.Duration(0); !isReady(distant); elapsed += 10 * time.Second {
			require.Less(t, elapsed, 5*time.Minute)
			r.runLoad(peakClaimInterval, 10*time.Second, approveQuickly)
		}
		require.Zero(t, distant.process.GetCounters().StateTransfers, "the lag has grown until the peers pruned the missing rounds")
	})
}
