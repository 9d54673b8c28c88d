package mempool

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/consensus"
	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func buildBatchItem(clientKey string, batchNumber uint64) *wire.Item {
	return &wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{ClientKey: []byte(clientKey), BatchNumber: batchNumber}}}
}

func encodeVote(ordinal uint32) []byte {
	return wire.Encode(&wire.Item{Kind: &wire.Item_Vote{Vote: &wire.Vote{Ordinal: ordinal, Context: make([]byte, 400)}}})
}

func TestLargestItemFitsTheBudgetWithoutRefunds(t *testing.T) {
	m, config := &Pool{}, consensus.NewConfig(4, 0)
	queueCommand := func(byteCount int) error {
		return m.AddClientItem(&wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{Command: make([]byte, byteCount)}}}, true)
	}
	require.ErrorContains(t, queueCommand(block.MaxItemBytes-7), "the limit is")
	require.NoError(t, queueCommand(block.MaxItemBytes-8))
	require.Len(t, m.TakePayload(0, config, config.BurstCost-ReservedCost), 1)
}

func TestOnlyVotesUseTheReserve(t *testing.T) {
	m, config, vote := &Pool{}, consensus.NewConfig(4, 0), make([]byte, 200)
	require.NoError(t, m.AddClientItem(buildBatchItem("key", 1), true))
	m.AddAccusations([][]byte{{}})
	m.urgent.pushItem(vote)
	require.Equal(t, [][]byte{vote}, m.TakePayload(0, config, voteReserveCost))
	require.Len(t, m.TakePayload(0, config, 2*voteReserveCost), 2)
}

func TestBacklogOfLateVotesDelaysNoVoteReportOrBatchAndIsNotStarved(t *testing.T) {
	m, config := &Pool{}, consensus.NewConfig(4, 0)
	timely, late, batch := encodeVote(decision.FirstOrdinal), encodeVote(decision.LateOrdinal), buildBatchItem("key", 1)
	for range 5000 {
		m.AddVote(0, timing.Release{}, late)
	}
	m.AddVote(0, timing.Release{}, timely)
	m.AddReport(Report{ExpiryWatermark: 1})
	require.NoError(t, m.AddClientItem(batch, true))
	payload := m.TakePayload(0, config, config.BurstCost)
	require.Equal(t, slices.Concat([][]byte{timely}, slices.Repeat([][]byte{late}, promptLateVoteCount), [][]byte{wire.Encode(batch), late}), payload[:promptLateVoteCount+3])
	require.EqualValues(t, 1, m.GetReport().ExpiryWatermark)

	require.NoError(t, m.AddClientItem(batch, true))
	require.Len(t, m.TakePayload(0, config, voteReserveCost), promptLateVoteCount)
	for range 10 {
		require.Empty(t, m.TakePayload(0, config, 0))
	}
	m.AddVote(0, timing.Release{}, timely)
	require.Equal(t, timely, m.TakePayload(0, config, config.BurstCost)[0])
	require.Zero(t, m.GetReleaseTime())
}

func TestLateVotesGetAShareOfABudgetThatTheOtherVotesExceed(t *testing.T) {
	m, config := &Pool{}, consensus.NewConfig(4, 0)
	timely, late := encodeVote(decision.FirstOrdinal), encodeVote(decision.LateOrdinal)
	for range 1000 {
		m.AddVote(0, timing.Release{}, timely)
		m.AddVote(0, timing.Release{}, late)
	}
	for range 3 {
		require.Equal(t, slices.Concat(slices.Repeat([][]byte{timely}, 200), slices.Repeat([][]byte{late}, 100)), m.TakePayload(0, config, 300*config.ComputeItemCost(late)))
	}
}

func TestRemovedVotesLeaveEachReportBehindTheRemainingOnes(t *testing.T) {
	m, config := &Pool{}, consensus.NewConfig(4, 0)
	var votes [][]byte
	for index := range uint64(6) {
		votes = append(votes, encodeVote(decision.FirstOrdinal))
		m.AddVote(0, timing.Release{}, votes[index])
		m.AddReport(Report{ExpiryWatermark: index + 1})
	}
	takeVote := func() { require.Len(t, m.TakePayload(0, config, config.ComputeItemCost(votes[0])), 1) }
	takeVote()
	late := encodeVote(decision.LateOrdinal)
	m.AddVote(0, timing.Release{}, late)
	m.RemoveVotes([][]byte{votes[0], votes[1], votes[3], late})
	require.Equal(t, 3*len(late), m.GetVoteBytes())
	for _, expected := range []uint64{2, 4, 5} {
		require.Equal(t, expected, m.GetReport().ExpiryWatermark)
		takeVote()
	}
	require.EqualValues(t, 6, m.GetReport().ExpiryWatermark)
}

func TestReceiptRemovesTheQueuedCopiesOfItsBatch(t *testing.T) {
	m, config := &Pool{}, consensus.NewConfig(4, 0)
	answered, later, foreign := buildBatchItem("key", 1), buildBatchItem("key", 2), buildBatchItem("other key", 1)
	for _, item := range []*wire.Item{answered, later, answered, foreign} {
		require.NoError(t, m.AddClientItem(item, true))
	}
	m.RemoveAnsweredBatches([]ledger.ClientReceipt{{ClientKey: []byte("key"), BatchReceipt: &wire.BatchReceipt{BatchNumber: 1}}})
	require.Equal(t, later.SizeVT(), m.client.findKey("key").byteCount)
	require.Equal(t, [][]byte{wire.Encode(later), wire.Encode(foreign)}, m.TakePayload(0, config, config.BurstCost))
}

func TestFullQueueOfOneKeyLeavesHalfOfTheBudgetToAnother(t *testing.T) {
	m, config := &Pool{}, consensus.NewConfig(4, 0)
	flood, regular := buildBatchItem("key 1", 1), buildBatchItem("key 2", 1)
	for range maxClientQueueLength {
		require.NoError(t, m.AddClientItem(flood, true))
	}
	for range 3 {
		require.ErrorIs(t, m.AddClientItem(flood, true), ErrQueueFull)
		require.NoError(t, m.AddClientItem(regular, true))
	}
	payload := m.TakePayload(0, config, config.BurstCost)
	require.ElementsMatch(t, slices.Repeat([][]byte{wire.Encode(flood), wire.Encode(regular)}, 3), payload[:6])
}

func TestReportFollowsTheVotesThatPrecedeIt(t *testing.T) {
	var queue voteQueue
	for watermark := range uint64(3) {
		queue.pushReport(Report{ExpiryWatermark: 10 * watermark})
		queue.pushReport(Report{ExpiryWatermark: 10*watermark + 1})
		queue.pushItem([]byte{})
		queue.pushItem([]byte{})
	}
	for _, expected := range []uint64{1, 1, 11, 11, 21, 21} {
		require.Equal(t, expected, queue.getReport().ExpiryWatermark)
		queue.popItem(0)
	}
}

// The ledger skips the rest of a block after too many forged batches, so a flood of them could
// otherwise keep out the command that revokes their sender's key.
func TestAdminCommandPrecedesQueuedBatches(t *testing.T) {
	m, config := &Pool{}, consensus.NewConfig(4, 0)
	for _, size := range []int{block.MaxItemBytes / 2, 1000, 1} {
		batch := &wire.Item{Kind: &wire.Item_Submissions{Submissions: &wire.SubmissionBatch{Signature: make([]byte, size)}}}
		for err := error(nil); err == nil; {
			err = m.AddClientItem(batch, true)
		}
	}
	require.Greater(t, m.client.keys[0].byteCount, maxClientQueueBytes-100)
	command := &wire.Item{Kind: &wire.Item_Admin{Admin: &wire.SignedAdminCommand{Command: make([]byte, 100)}}}
	require.NoError(t, m.AddClientItem(command, true))
	require.Equal(t, wire.Encode(command), m.TakePayload(0, config, config.MaxBlockCost)[0])
}
