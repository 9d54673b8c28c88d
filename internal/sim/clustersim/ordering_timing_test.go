package clustersim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/testutil/selection"
)

// The tests in this file hold ordering to far lower limits than pauseLimit, which is the bound for the
// worst attack. All times are virtual.

const briefPauseLimit = 100 * time.Millisecond

// The leader slot of each of these replicas is the anchor of the one before.
const chainedLeaders = replicaset.Set(0b101_0101)

func (r *timedRun) countLeaderTimeouts() (count uint64) {
	for _, m := range r.listMachines(func(m *machine) bool { return isHonestMember(m) && isRunning(m) }) {
		count += m.process.GetCounters().LeaderTimeouts
	}
	return count
}

// measureRoundTime returns the mean duration of a round under the peak load.
func (r *timedRun) measureRoundTime(duration time.Duration) time.Duration {
	observer := r.machines[12].process
	firstRound, startTime := observer.GetRound(), r.now
	r.runLoad(peakClaimInterval, duration, approveQuickly)
	return (r.now - startTime) / time.Duration(max(observer.GetRound()-firstRound, 1))
}

func TestFaultyLeadersSlowOrderingLittle(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	honest := allReplicas &^ chainedLeaders
	const half, fiveReceivers = 0b1010_1010_1010, 0b1_1111_0000_0000
	delayBlocks := func(delay time.Duration) []attackRule {
		return []attackRule{{Action: actionDelay, Receivers: honest, Kinds: kindOwnBlock, Delay: delay}}
	}
	alterBlocks := func(isEvidence bool) []attackRule {
		return []attackRule{{Action: actionAlter, Receivers: half, blockEdit: blockEdit{KeepsIncarnation: isEvidence}}}
	}
	for name, test := range map[string]struct {
		rules      []attackRule
		pauseLimit time.Duration
	}{
		"blocks at the leader timeout":    {delayBlocks(70 * time.Millisecond), briefPauseLimit},
		"blocks after the leader timeout": {delayBlocks(950 * time.Millisecond), briefPauseLimit},
		"equivocation without evidence":   {alterBlocks(false), briefPauseLimit},
		"equivocation with evidence":      {alterBlocks(true), briefPauseLimit},
		"undecided slots": {[]attackRule{
			{Action: actionDrop, Receivers: honest, Kinds: ^getKind("status")},
			{Action: actionForge, Receivers: fiveReceivers, Endorsees: fiveReceivers},
		}, 4 * briefPauseLimit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var roundTime time.Duration
			result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, chainedLeaders, func(r *timedRun) {
				startAttack(newCoalition(r), completeRules(test.rules...))
				roundTime = r.measureRoundTime(3 * time.Second)
			})
			require.NoError(t, err)
			t.Logf("round time %v, pause %v, admission delay %v", roundTime, result.MaxPause, result.MaxAdmissionDelay)
			require.Empty(t, result.listFailures())
			require.Less(t, roundTime, buildProductionParameters(0).minRoundInterval*3/2)
			require.Less(t, result.MaxPause, test.pauseLimit)
		})
	}
}

func TestIdleCommitteeWakesForOneClaimAndReturnsToItsHeartbeat(t *testing.T) {
	t.Parallel()
	result := requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		timeoutCount := r.countLeaderTimeouts()
		for range 10 {
			r.submitClaim(approveQuickly)
			r.runFor(r.drawDuration(time.Second, 2500*time.Millisecond))
		}
		round := r.machines[12].process.GetRound()
		r.runFor(10 * time.Second)
		require.InDelta(t, round+10, r.machines[12].process.GetRound(), 2)
		require.Equal(t, timeoutCount, r.countLeaderTimeouts())
	})
	require.Less(t, result.MaxAdmissionDelay, briefPauseLimit)
}

func TestLeaderTimeoutFollowsTheNetworkDelay(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	requireOnlyCommits(t, 300*time.Millisecond, func(r *timedRun) {
		r.runLoad(lightClaimInterval, 10*time.Second, approveQuickly)
		timeoutCount := r.countLeaderTimeouts()
		r.runLoad(lightClaimInterval, 20*time.Second, approveQuickly)
		require.Equal(t, timeoutCount, r.countLeaderTimeouts())
	})
}

// One replica after another pauses for 100 to 300 ms, as in a garbage collection or a slow fsync. A pause
// in the middle of a broadcast leaves a slot undecided, and only then is a paused leader awaited. No round
// may last as long as a pause, and the anchor of that slot defers one commit by a pair of rounds.
func TestBriefPausesOfLeadersDoNotPauseOrdering(t *testing.T) {
	t.Parallel()
	const maxTimedOutRounds = 2
	for firstPaused := range 3 {
		requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
			r.impaired = allReplicas &^ (1 << 12)
			timeoutCount := r.countLeaderTimeouts()
			var requireNextRound func(round uint64)
			requireNextRound = func(round uint64) {
				r.scheduleAfter(briefPauseLimit, func() { require.Greater(t, r.machines[12].process.GetRound(), round) })
				if len(r.claims) < 36 {
					r.scheduleAfter(pollInterval, func() { requireNextRound(r.machines[12].process.GetRound()) })
				}
			}
			requireNextRound(0)
			for index := range 36 {
				r.machines[(firstPaused+index*5)%12].process.resumeTime = r.now + r.drawDuration(100*time.Millisecond, 300*time.Millisecond)
				r.runLoad(peakClaimInterval, peakClaimInterval, approveQuickly)
			}
			require.LessOrEqual(t, r.countLeaderTimeouts()-timeoutCount, uint64(maxTimedOutRounds*len(r.machines)))
			require.Less(t, r.maxPause, briefPauseLimit+2*r.parameters.minRoundInterval)
		})
	}
}

func TestPausesThatDoNotOverlapCauseNoLeaderTimeout(t *testing.T) {
	t.Parallel()
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.impaired = allReplicas &^ (1 << 12)
		timeoutCount := r.countLeaderTimeouts()
		for index := range 12 {
			r.machines[index*5%12].process.resumeTime = r.now + r.drawDuration(100*time.Millisecond, 300*time.Millisecond)
			r.runLoad(peakClaimInterval, 5*peakClaimInterval, approveQuickly)
		}
		require.Equal(t, timeoutCount, r.countLeaderTimeouts())
	})
}

// Three Byzantine replicas each show their blocks to a third of the honest ones, which cannot certify
// them. Those wait for the grace period in different rounds, which adds to the round delay of the others.
func TestGracePeriodsDoNotAccumulate(t *testing.T) {
	t.Parallel()
	const maxDelay = 50 * time.Millisecond
	rules := []attackRule{sendOnlyStatuses}
	for index := range 3 {
		rules = append(rules, attackRule{Action: actionForge, Senders: 1 << index, Receivers: 0b111_0000 << (3 * index), RoundPeriod: uint64(index + 1)})
	}
	_, err := runTimed(buildTestOptions(t), maxDelay, firstFour, func(r *timedRun) {
		startAttack(newCoalition(r), completeRules(rules...))
		initialTime := r.measureRoundTime(3 * time.Second)
		require.Less(t, r.measureRoundTime(3*time.Second), min(initialTime*11/10, 3*maxDelay))
	})
	require.NoError(t, err)
}

// The Byzantine leaders split their slots, and omit the four honest leaders that follow them. Those must
// still commit, or the leader timeout would start to double.
func TestOmittedLeadersCauseNoBackoff(t *testing.T) {
	selection.SkipUnlessSelected(t)
	t.Parallel()
	const fiveReceivers, nextLeaders = 0b1_1111_0000_0000, 0b0_0111_1000_0000
	result, err := runTimed(buildTestOptions(t), 2*time.Millisecond, chainedLeaders, func(r *timedRun) {
		startAttack(newCoalition(r), completeRules(
			attackRule{Action: actionDrop, Receivers: allReplicas &^ chainedLeaders, Kinds: ^getKind("status")},
			attackRule{Action: actionForge, Receivers: fiveReceivers, Endorsees: fiveReceivers, blockEdit: blockEdit{OmittedParents: nextLeaders}},
		))
		r.runLoad(peakClaimInterval, time.Second, approveQuickly)
	})
	require.NoError(t, err)
	require.Positive(t, result.RelayedForgeryCount)
	require.Less(t, result.MaxPause, 4*briefPauseLimit)
}

// A client repeats 2 MB of admitted claims, which would take 7 s at the rate of the token bucket.
func TestDuplicateSubmissionsAreOrderedAtFullSpeed(t *testing.T) {
	t.Parallel()
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.client.narrative = strings.Repeat("Water damage. ", 3500)
		r.runLoad(peakClaimInterval, peakClaimInterval, approveQuickly)
		entry := r.machines[12].process
		for range 40 {
			require.NoError(t, entry.Submit(r.signBatch(r.claims[0].submission, nil).item))
		}
		r.notifyInput(entry)
		waitUntil(t, r.simulation, time.Second, func() bool { return entry.GetQueuedBytes() == 0 })
	})
}

func TestCrashedLeadersCostNoTimeoutOnceDisconnected(t *testing.T) {
	t.Parallel()
	result := requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		for index := range firstFour.All() {
			r.crashMachine(r.machines[index])
		}
		r.runLoad(peakClaimInterval, maxDetectionDelay+peakClaimInterval, approveQuickly)
		timeoutCount := r.countLeaderTimeouts()
		require.Less(t, r.measureRoundTime(time.Second), r.parameters.minRoundInterval*11/10)
		require.Equal(t, timeoutCount, r.countLeaderTimeouts())
	})
	require.Less(t, result.MaxPause, briefPauseLimit)
}

// The Byzantine replicas spend their budget on blocks that only five honest replicas see. The dissenters
// pause once, and so fetch from one peer at a time. Each Byzantine peer answers just in time, with nothing.
func TestSlowEmptyResponsesDoNotKeepDissentersBehind(t *testing.T) {
	t.Parallel()
	plan := buildPlan(0, buildProfile(dissenters, claim.Approve, 0),
		attackRule{Action: actionLoad, blockEdit: blockEdit{PaddingBytes: 160 << 10}},
		attackRule{Action: actionDrop, Receivers: dissenters, Kinds: ^(getKind("status") | getKind("sync_response"))},
		attackRule{Action: actionDelay, Receivers: dissenters, Kinds: getKind("sync_response"), Delay: 480 * time.Millisecond},
	)
	var catchUpTime time.Duration
	result, err := runTimed(buildTestOptions(t), plan.MaxNetworkDelay, firstFour, func(r *timedRun) {
		startAttack(newCoalition(r), plan.Rules)
		r.runFor(time.Second / 2)
		r.pauseReplicas(dissenters, 3*time.Second)
		r.runFor(3*time.Second + pollInterval)
		r.submitClaim(func(index int) ballotReplies { return plan.getReplies(0, index) })
		startTime := r.now
		r.runUntil(func() bool {
			return len(r.listMachines(func(m *machine) bool { return m.process.GetRound()+4 < r.machines[5].process.GetRound() })) == 0
		}, pollInterval, 30*time.Second)
		catchUpTime = r.now - startTime
	})
	require.NoError(t, err)
	t.Logf("the dissenters catch up after %v, and the claim waits for %v", catchUpTime, result.MaxWait)
	require.Equal(t, map[claim.Outcome]int{claim.Abort: 1}, result.Outcomes)
	require.LessOrEqual(t, result.MaxWait, waitLimit)
	require.Less(t, catchUpTime, answerWindow/2)
}

// On busy machines the blocks of one round arrive tens of milliseconds apart. Each that misses the
// acknowledgement of its round can leave its slot undecided, which delays the commit by two rounds.
func TestJitterOfBusyMachinesSeldomDelaysACommit(t *testing.T) {
	t.Parallel()
	requireOnlyCommits(t, 2*time.Millisecond, func(r *timedRun) {
		r.parameters.maxSyncDelay = 40 * time.Millisecond
		r.runLoad(peakClaimInterval, 8*time.Second, approveQuickly)
		r.runFor(time.Second)
		var totalDelay time.Duration
		for _, c := range r.claims {
			totalDelay += c.admissionDelay
		}
		require.Less(t, totalDelay/time.Duration(len(r.claims)), 215*time.Millisecond)
	})
}
