package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Faulty leaders can defer commits for many rounds, in which votes still reach the DAG.
func TestVoteTimersFollowRoundsAndNotCommits(t *testing.T) {
	f := newOrderingFixture(t)
	f.history.coldStart.state, f.recovery.state = coldStartComplete, recoveryReady
	for round := range uint64(6) {
		f.now += time.Second
		f.receiveRounds(round + 1)
		require.True(t, f.signNextMessage())
		require.True(t, f.isOrderingLive(), "round %d", round+1)
	}
	require.Zero(t, f.ledger.GetCommitIndex())
	f.now += 3 * time.Second
	f.signNextMessage()
	require.False(t, f.isOrderingLive(), "no round has completed for 3 s")
}
