package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Faulty leaders can defer commits for many rounds, in which votes still reach the DAG.
func TestVoteTimersFollowRoundsAndNotCommits(t *testing.T) {
	f := newOrderingFixture(t)
	f.skipRecovery()
	for round := range uint64(6) {
		f.orderer.now += time.Second
		f.receiveRounds(round + 1)
		require.True(t, f.signNextMessage())
		require.True(t, f.orderer.buildState().isLive, "round %d", round+1)
	}
	require.Zero(t, f.ledger.GetCommitIndex())
	f.orderer.now += 3 * time.Second
	f.signNextMessage()
	require.False(t, f.orderer.buildState().isLive, "no round has completed for 3 s")
}

func TestReplicaTellsItsPeersAtOnceWhileItLagsTooFarToPropose(t *testing.T) {
	f := newOrderingFixture(t)
	f.skipRecovery()
	_, err := f.orderer.Advance(f.orderer.now)
	require.NoError(t, err)
	for _, peerRound := range []uint64{100, 0} {
		for peer := range peerSet.All() {
			f.handleStatus(peer, &wire.PeerStatus{HighestRound: peerRound})
		}
		output, err := f.orderer.Advance(f.orderer.now)
		require.NoError(t, err)
		index := slices.IndexFunc(output.Messages, func(message peering.Message) bool { return message.Content.GetStatus() != nil })
		require.NotEqual(t, -1, index, "no status follows the peers' round %d", peerRound)
		require.Equal(t, peerRound > 0, output.Messages[index].Content.GetStatus().IsCatchingUp)
	}
}
