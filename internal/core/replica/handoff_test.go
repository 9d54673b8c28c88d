package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/core/replica/peering"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

func containsBlock(messages []peering.Message) bool {
	return slices.ContainsFunc(messages, func(m peering.Message) bool { return m.Content.GetBlock() != nil })
}

func TestOrdererSignsWhileTheExecutorIsStalledAndItsQueueIsBounded(t *testing.T) {
	const maxUnexecutedCommits = maxUnexecutedCost / minCommitCost
	const lastSignedRound = maxUnexecutedCommits + maxBackloggedRounds
	f := newOrderingFixture(t)
	f.skipRecovery()
	for round := uint64(1); round <= lastSignedRound+2; round++ {
		f.receiveRounds(round)
		require.Equal(t, round <= lastSignedRound, containsBlock(advanceStage(t, f.orderer, 0)), "round %d", round)
	}
	require.Len(t, f.orderer.toExecutor.queue, maxUnexecutedCommits)
	require.Zero(t, f.ledger.GetCommitIndex())

	advanceStage(t, f.executor, 0)
	require.EqualValues(t, maxUnexecutedCommits, f.ledger.GetCommitIndex())
	require.True(t, containsBlock(advanceStage(t, f.orderer, 0)))
}

func TestReplicaWithAStalledExecutorSendsNoStatus(t *testing.T) {
	f := newOrderingFixture(t)
	isStatus := func(m peering.Message) bool { return m.Content.GetStatus() != nil }
	require.True(t, slices.ContainsFunc(advanceStage(t, f.orderer, peering.TickInterval), isStatus))
	require.False(t, slices.ContainsFunc(advanceStage(t, f.orderer, 6*peering.TickInterval), isStatus))
	advanceStage(t, f.executor, 6*peering.TickInterval)
	require.True(t, slices.ContainsFunc(advanceStage(t, f.orderer, 7*peering.TickInterval), isStatus))
}

func TestCommitsAfterTheEndOfADAGAreDiscardedAndTheirOwnItemsProposedAgain(t *testing.T) {
	f := newOrderingFixture(t)
	f.receiveRounds(3)
	advanceStage(t, f.orderer, 0)
	item := wire.Encode(&wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{Session: 7}}})
	f.committee.BlockItems = [][]byte{item, {}}
	f.unexecuted[0].Blocks = append(f.unexecuted[0].Blocks, f.committee.SignBlock(1, 0))
	f.stopOrdering()
	runExecutor(t, f.Replica)
	require.Zero(t, f.ledger.GetCommitIndex())
	require.Equal(t, [][]byte{item}, f.mempool.TakePayload(0, f.orderer.config.Consensus, f.orderer.config.Consensus.BurstCost))
}

func TestUnfinishedRecoveryCollectsItsReportsAgainFromNewVoters(t *testing.T) {
	for _, isReady := range []bool{false, true} {
		f := newOrderingFixture(t)
		if f.settleRecovery(); isReady {
			f.recovery.TryBecomeReady(nil)
		}
		state := f.execution
		added := cluster.Replica{Index: state.membership.GetSize(), Family: "e", Address: "127.0.0.1:1"}
		added.VerifierKey = simkeys.FormatVerifierKey(added.Index, simkeys.DeriveKey("added"))
		var err error
		state.membership, err = state.membership.WithReplicas(append(slices.Clone(state.membership.Replicas), added))
		require.NoError(t, err)
		f.applyExecution(state, nil)
		require.Equal(t, isReady, f.recovery.HasRecovered())
		require.Equal(t, isReady, f.recovery.IsReady())
	}
}
