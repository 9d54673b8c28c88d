package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
