package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func buildBatchItem(clientKey string, batchNumber uint64) *wire.Item {
	return &wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{ClientKey: []byte(clientKey), BatchNumber: batchNumber}}}
}

func TestLargestItemFitsTheBudgetWithoutRefunds(t *testing.T) {
	m, config := &mempool{}, consensus.NewConfig(4, 0)
	queueCommand := func(byteCount int) error {
		return m.queueClientItem(&wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{Command: make([]byte, byteCount)}}}, true)
	}
	require.ErrorContains(t, queueCommand(block.MaxItemBytes-7), "the limit is")
	require.NoError(t, queueCommand(block.MaxItemBytes-8))
	require.Len(t, m.takePayload(0, config, config.BurstCost-reservedCost), 1)
}

func TestOnlyVotesUseTheReserve(t *testing.T) {
	m, config, vote := &mempool{}, consensus.NewConfig(4, 0), make([]byte, 200)
	require.NoError(t, m.queueClientItem(buildBatchItem("key", 1), true))
	m.queueAccusations([][]byte{{}})
	m.urgent.pushItem(vote)
	require.Equal(t, [][]byte{vote}, m.takePayload(0, config, voteReserveCost))
	require.Len(t, m.takePayload(0, config, 2*voteReserveCost), 2)
}

func TestReceiptRemovesTheQueuedCopiesOfItsBatch(t *testing.T) {
	m, config := &mempool{}, consensus.NewConfig(4, 0)
	answered, later, foreign := buildBatchItem("key", 1), buildBatchItem("key", 2), buildBatchItem("other key", 1)
	for _, item := range []*wire.Item{answered, later, answered, foreign} {
		require.NoError(t, m.queueClientItem(item, true))
	}
	m.removeAnsweredBatches([]ledger.ClientReceipt{{ClientKey: []byte("key"), BatchReceipt: &wire.BatchReceipt{BatchNumber: 1}}})
	require.Equal(t, later.SizeVT(), m.client.findKey("key").byteCount)
	require.Equal(t, [][]byte{wire.Encode(later), wire.Encode(foreign)}, m.takePayload(0, config, config.BurstCost))
}

func TestFullQueueOfOneKeyLeavesHalfOfTheBudgetToAnother(t *testing.T) {
	m, config := &mempool{}, consensus.NewConfig(4, 0)
	flood, regular := buildBatchItem("key 1", 1), buildBatchItem("key 2", 1)
	for range maxClientQueueLength {
		require.NoError(t, m.queueClientItem(flood, true))
	}
	for range 3 {
		require.ErrorIs(t, m.queueClientItem(flood, true), ErrQueueFull)
		require.NoError(t, m.queueClientItem(regular, true))
	}
	payload := m.takePayload(0, config, config.BurstCost)
	require.ElementsMatch(t, slices.Repeat([][]byte{wire.Encode(flood), wire.Encode(regular)}, 3), payload[:6])
}
