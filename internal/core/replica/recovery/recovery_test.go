package recovery

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

func TestRecoveryIgnoresAnInflatedReportAndSettlesAfterItsRounds(t *testing.T) {
	s := Recovery{reports: []peerReport{{}, {isPresent: true, round: block.EpochRound{Epoch: 0, Round: math.MaxUint64}}, {isPresent: true, round: block.EpochRound{Epoch: 0, Round: 8}}, {}}}
	membership := simkeys.NewCommittee("test", 4).Membership
	require.False(t, s.tryEndCollection(block.EpochRound{Epoch: 0, Round: 10}, membership))
	s.reports[3] = peerReport{isPresent: true, round: block.EpochRound{Epoch: 0, Round: 10}}
	require.False(t, s.tryEndCollection(block.EpochRound{Epoch: 0, Round: 9}, membership))
	require.True(t, s.tryEndCollection(block.EpochRound{Epoch: 0, Round: 10}, membership))

	// An earlier incarnation may have acknowledged round 11. A replica that starts after a commit
	// reaches at least the round of that commit.
	for committedRound := uint64(10); committedRound <= 14; committedRound++ {
		s.RecordCommit(block.EpochRound{Epoch: 0, Round: committedRound})
		_, firstAcknowledgedRound := (&Recovery{reached: block.EpochRound{Epoch: 0, Round: committedRound}}).ComputeSigningLimits(0)
		require.Equal(t, firstAcknowledgedRound > 11, s.state == settled, "committed round %d", committedRound)
	}
}
