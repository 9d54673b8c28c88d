package consensus

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

func TestOnlyAnActiveLaggingAuthorThrottlesRounds(t *testing.T) {
	const author, timelyAuthors, lastRound = 3, replicaset.Set(0b0111), 600
	for name, test := range map[string]struct {
		roundTrip time.Duration
		// The author repeats its block of crashRound in all later rounds, unless crashRound is 0.
		crashRound                                    uint64
		isExcluded, isDisconnected, expectsThrottling bool
	}{
		"below the lag limit":          {roundTrip: 1200 * time.Millisecond},
		"above the lag limit":          {roundTrip: 2 * time.Second, expectsThrottling: true},
		"half of the expiry":           {roundTrip: 10 * time.Second, expectsThrottling: true},
		"above the maximum round trip": {roundTrip: 12 * time.Second},
		"crashed":                      {crashRound: 100},
		"excluded":                     {roundTrip: 2 * time.Second, isExcluded: true},
		"disconnected":                 {roundTrip: 2 * time.Second, isDisconnected: true},
	} {
		f := newFixture(4, nil)
		f.SetExcluded(author, test.isExcluded)
		f.SetConnected(author, !test.isDisconnected)
		var quorumTimes [lastRound + 1]time.Duration
		isThrottled, nextAuthorRound := false, uint64(2)
		for round := uint64(1); round <= lastRound; round++ {
			proposal, found := f.NextProposal(f.now, true)
			if !found {
				f.now = f.GetDeadline(f.now)
				proposal, found = f.NextProposal(f.now, true)
			}
			require.True(t, found, name)
			f.addRound(round, timelyAuthors, proposal.Parents...)
			f.takeCommits()
			quorumTimes[round] = f.now
			isThrottled = isThrottled || f.now-quorumTimes[round-1] > 2*f.config.MinRoundInterval
			for ; nextAuthorRound <= round && quorumTimes[nextAuthorRound]+test.roundTrip <= f.now; nextAuthorRound++ {
				f.addRound(min(nextAuthorRound, cmp.Or(test.crashRound, lastRound)), 1<<author, timelyAuthors)
				if test.expectsThrottling && nextAuthorRound > lastRound/2 {
					require.Less(t, round-nextAuthorRound+anchorDistance, f.config.GarbageDepth, name)
				}
			}
		}
		require.Equal(t, test.expectsThrottling, isThrottled, name)
		require.Less(t, len(f.recentQuorums), lastRound/2, name)
	}
}
