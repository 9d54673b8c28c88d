package voting_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func (f *fixture) executeOwnReport() {
	item, _ := f.BuildReport(true)
	f.executeItem(0, item)
}

func (f *fixture) restartAndResume() {
	f.startIncarnation()
	f.advanceTime(tick)
	_, err := f.Resume()
	require.NoError(f.t, err)
}

// maximalAges is what a Byzantine replica reports to end all timers.
var maximalAges = &wire.TimerAges{
	ExpiryWatermarks: slices.Repeat([]uint64{math.MaxUint64}, 32), WaitWatermarks: slices.Repeat([]uint64{math.MaxUint64}, 16),
	ExpiryNanoseconds: math.MaxUint64,
}

// adoptBesideLiar passes honestAges and the ages of a Byzantine peer.
func (f *fixture) adoptBesideLiar(honestAges *wire.TimerAges) {
	f.AdoptTimerAges([]*wire.TimerAges{maximalAges, honestAges})
}

// requireExpiryAfter requires the expiry watermark to rise to expected within a tick of duration.
func (f *fixture) requireExpiryAfter(duration time.Duration, expected uint64) {
	f.t.Helper()
	require.Equal(f.t, expected-1, f.readExpiryWatermarkAfter(duration-tick))
	require.Equal(f.t, expected, f.readExpiryWatermarkAfter(tick))
}

func (f *fixture) readExpiryWatermarkAfter(duration time.Duration) uint64 {
	f.advanceTime(duration)
	_, watermark := f.BuildReport(true)
	return watermark
}

func TestRestartKeepsAllOfAnExpiry(t *testing.T) {
	f := newFixture(t)
	f.admitClaim()
	f.advanceTime(12500 * time.Millisecond)
	f.admitClaim()
	f.advanceTime(5 * time.Second)
	peerAges := f.BuildTimerAges()
	f.admitClaim()
	f.restartAndResume()
	f.adoptBesideLiar(peerAges)
	require.Equal(t, peerAges.ExpiryWatermarks, f.BuildTimerAges().ExpiryWatermarks, "the next replica that restarts needs these ages")
	f.requireExpiryAfter(2500*time.Millisecond, 1)
	f.requireExpiryAfter(12500*time.Millisecond, 2)
	f.requireExpiryAfter(5*time.Second, 3)
}

// After a restart of all replicas, only Byzantine ones report an age.
func TestRestartLeavesTimeToRepeatASlowCall(t *testing.T) {
	f := newFixture(t)
	f.answerAfter(f.admitClaim(), 0)
	f.advanceTime(15 * time.Second)
	f.executeOwnReport()
	f.restartAndResume()
	f.adoptBesideLiar(f.BuildTimerAges())
	f.requireExpiryAfter(expiry, 1)
}

func TestRestartDiscardsAReportedAbsence(t *testing.T) {
	f := newFixture(t)
	require.EqualValues(t, 1<<3, f.advanceTime(expiry).AbsentMask)
	f.executeOwnReport()
	f.restartAndResume()
	require.Zero(t, f.advanceTime(tick).AbsentMask, "the peer may be starting too")
}

func TestInterruptedReplicaAdoptsAgesExceptForTheTimeThatItHeldBallots(t *testing.T) {
	const interruption = 10 * time.Second
	peer := newFixture(t)
	peer.admitClaim()
	peer.advanceTime(interruption)
	for name, test := range map[string]struct {
		state             *voting.State
		expectedRemainder time.Duration
	}{
		"pause":     {nil, expiry - interruption},
		"partition": {&voting.State{HostState: voting.HostState{IsDispersalStalled: true}}, expiry - interruption},
		"dispersal": {&voting.State{CanOrder: true, HostState: voting.HostState{IsDispersalStalled: true}}, expiry},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			// A stall before the admission does not count.
			f.state.IsDispersalStalled = true
			f.advanceTime(time.Second)
			f.admitClaim()
			if test.state == nil {
				f.now += interruption
				f.AdvanceTimers(f.now, f.state)
			} else {
				f.state = *test.state
				f.advanceTime(interruption)
			}
			f.state = voting.State{CanOrder: true}
			f.advanceTime(tick)
			f.adoptBesideLiar(peer.BuildTimerAges())
			f.requireExpiryAfter(test.expectedRemainder, 1)
		})
	}
}

func TestRestartKeepsTheWaitInTheAdmissionQueue(t *testing.T) {
	for _, isQueueTooLong := range []bool{false, true} {
		f := newFixtureWithRules(t, rules.LatestVersion)
		f.state.AvailableCapacity = &voting.AvailableCapacity{IsAdmissionQueueTooLong: isQueueTooLong}
		for author := range 3 {
			f.executeItem(author, wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: f.advanceTime(tick)}}))
		}
		require.Empty(t, f.submitNarrative("Hail.").Attempts)
		f.advanceTime(5*time.Second + tick)
		peerAges := f.BuildTimerAges()
		f.state.AvailableCapacity = &voting.AvailableCapacity{}
		f.restartAndResume()
		f.adoptBesideLiar(peerAges)
		require.Zero(t, f.advanceTime(3*time.Second-tick).WaitWatermark, "a peer's shortened timeout does not raise the age")
		require.EqualValues(t, 1, f.advanceTime(tick).WaitWatermark)
	}
}

func TestAgesKeepTheirDurationBetweenDifferentExpiries(t *testing.T) {
	for _, peerExpiry := range []time.Duration{expiry / 2, 2 * expiry} {
		f, peer := newFixture(t), newFixture(t)
		peer.expiry = peerExpiry
		peer.startIncarnation()
		peer.admitClaim()
		peer.advanceTime(expiry / 2)
		f.admitClaim()
		f.adoptBesideLiar(peer.BuildTimerAges())
		f.requireExpiryAfter(expiry/2, 1)
	}
}

func TestAdoptedExpiryIsNotReportedDuringAHold(t *testing.T) {
	f := newFixture(t)
	f.admitClaim()
	f.state.IsDispersalStalled = true
	f.AdvanceTimers(f.now, f.state)
	f.adoptBesideLiar(maximalAges)
	require.Zero(t, f.readExpiryWatermarkAfter(tick))
	f.state.IsDispersalStalled = false
	require.EqualValues(t, 1, f.readExpiryWatermarkAfter(tick))
}
