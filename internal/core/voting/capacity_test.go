package voting_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/core/voting"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestLongWaitInTheAdmissionQueueShortensTheExpiry(t *testing.T) {
	for wait, expectedExpiry := range map[time.Duration]time.Duration{
		0: expiry, 5 * time.Second: expiry, 7 * time.Second: 18 * time.Second, 9 * time.Second: 17 * time.Second, time.Minute: 17 * time.Second,
	} {
		f := newFixtureWithRules(t, rules.LatestVersion)
		reportCapacity := func(admissionLimit uint64) (requests voting.Requests) {
			for author := range 3 {
				requests = f.executeItem(author, wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: &wire.Report{AdmissionLimit: &admissionLimit}}}))
			}
			return requests
		}
		requireExpiry := func(watermark uint64, duration time.Duration) {
			f.advanceTime(duration - tick)
			_, earlierWatermark := f.BuildReport(true)
			f.advanceTime(tick)
			_, laterWatermark := f.BuildReport(true)
			require.Equal(t, []uint64{watermark - 1, watermark}, []uint64{earlierWatermark, laterWatermark}, wait)
		}
		reportCapacity(0)
		require.Empty(t, f.submitNarrative("Hail.").Attempts)
		f.AdvanceTimers(f.now, f.state)
		f.advanceTime(wait)
		require.Len(t, reportCapacity(2).Attempts, 1)
		requireExpiry(1, expectedExpiry)
		f.admitClaim()
		requireExpiry(2, expiry)
	}
}

// startWaitingClaim returns a replica with replicaExpiry whose admission queue has just received a claim.
func startWaitingClaim(t *testing.T, replicaExpiry time.Duration) *fixture {
	f := newFixtureWithRules(t, rules.LatestVersion)
	f.expiry, f.state.AvailableCapacity = replicaExpiry, &voting.AvailableCapacity{}
	f.startIncarnation()
	for author := range 3 {
		f.executeItem(author, wire.Encode(&wire.Item{Kind: &wire.Item_Report{Report: f.advanceTime(tick)}}))
	}
	require.Empty(t, f.submitNarrative("Hail.").Attempts)
	f.AdvanceTimers(f.now, f.state)
	return f
}

func (f *fixture) requireRejectionAfter(duration time.Duration) {
	require.Zero(f.t, f.advanceTime(duration-tick).WaitWatermark)
	require.EqualValues(f.t, 1, f.advanceTime(tick).WaitWatermark)
}

func TestLongExpiryDoesNotExtendTheAdmissionQueueTimeout(t *testing.T) {
	startWaitingClaim(t, expiry/2).requireRejectionAfter(4 * time.Second)
	startWaitingClaim(t, expiry).requireRejectionAfter(8 * time.Second)
	startWaitingClaim(t, 6*time.Minute).requireRejectionAfter(8 * time.Second)
}

func TestWaitAgesKeepTheirDurationBetweenDifferentExpiries(t *testing.T) {
	for _, peerExpiry := range []time.Duration{expiry / 2, 6 * time.Minute} {
		f, peer := startWaitingClaim(t, expiry), startWaitingClaim(t, peerExpiry)
		peer.advanceTime(3 * time.Second)
		f.adoptBesideLiar(peer.BuildTimerAges())
		f.requireRejectionAfter(5 * time.Second)
	}
}
