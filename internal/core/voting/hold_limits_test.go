package voting_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

var holdingAges = &wire.TimerAges{IsHoldingBallots: true}

// The first peer lies, and the other two hold their ballots in turn.
func TestHoldsOfPeersDoNotPostponeTheOwnExpiry(t *testing.T) {
	const holdDuration = expiry / 4
	f := newFixture(t)
	f.admitClaim()
	f.AdoptTimerAges([]*wire.TimerAges{holdingAges, holdingAges, nil})
	f.advanceTime(holdDuration)
	f.AdoptTimerAges([]*wire.TimerAges{holdingAges, nil, holdingAges})
	f.advanceTime(holdDuration)
	f.AdoptTimerAges([]*wire.TimerAges{holdingAges, nil, nil})
	f.requireExpiryAfter(expiry-2*holdDuration, 1)
}

// One of two holders is down for half an expiry. After its start it adopts the age that this replica reports.
func TestExpiryStaysStoppedWhileAHolderIsDown(t *testing.T) {
	f := newFixture(t)
	f.admitClaim()
	f.AdoptTimerAges([]*wire.TimerAges{holdingAges, holdingAges})
	f.advanceTime(expiry / 4)
	require.Empty(t, f.BuildTimerAges().ExpiryWatermarks)
	f.AdoptTimerAges([]*wire.TimerAges{holdingAges})
	f.advanceTime(expiry / 2)
	require.Empty(t, f.BuildTimerAges().ExpiryWatermarks)
}

// Replica 2 lies. Replica 3 stops for good during its hold, and is absent after one expiry.
func TestHoldOfAnAbsentPeerLowersNoReportedAge(t *testing.T) {
	f := newFixture(t)
	f.admitClaim()
	f.AdoptTimerAges([]*wire.TimerAges{2: holdingAges, 3: holdingAges})
	f.advanceTime(expiry)
	f.AdoptTimerAges([]*wire.TimerAges{2: holdingAges})
	f.advanceTime(expiry / 2)
	require.Len(t, f.BuildTimerAges().ExpiryWatermarks, len(maximalAges.ExpiryWatermarks)/2)
}

func TestHoldsBeforeAnAdmissionDoNotLowerItsReportedAge(t *testing.T) {
	f := newFixture(t)
	f.AdoptTimerAges([]*wire.TimerAges{holdingAges, holdingAges})
	f.advanceTime(expiry)
	f.AdoptTimerAges(nil)
	f.admitClaim()
	f.advanceTime(expiry / 2)
	require.Len(t, f.BuildTimerAges().ExpiryWatermarks, len(maximalAges.ExpiryWatermarks)/2)
}
