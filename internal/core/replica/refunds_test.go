package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestEachBatchIsRefundedOnceWhateverItsReceipts(t *testing.T) {
	const logSize, cost = 20, 100
	p, commitIndex, status := newRefundPolicy(2, 10), uint64(1), wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE
	computeRefund := func(author int, batchNumber, signedLogSize uint64) int {
		return p.computeRefunds(ledger.Effects{VoteCosts: make([]int, 3), Receipts: []ledger.ClientReceipt{{
			Author: author, Cost: cost, SignedLogSize: signedLogSize,
			BatchReceipt: &wire.BatchReceipt{BatchNumber: batchNumber, CommitIndex: commitIndex, Receipts: []*wire.Receipt{{Status: status}}},
		}}}, logSize)[author]
	}
	require.Equal(t, 2*cost, computeRefund(0, 1, 10), "a new batch of duplicates")
	require.Zero(t, computeRefund(0, 1, 10), "a replay")
	require.Equal(t, cost, computeRefund(1, 1, 10), "a concurrent copy")
	require.Zero(t, computeRefund(1, 1, 10), "a replay of the copy")
	commitIndex += copyRefundCommits + 1
	require.Zero(t, computeRefund(2, 1, 10), "a late copy")
	require.Zero(t, computeRefund(0, 2, 9), "a batch from before the start")
	require.Zero(t, computeRefund(0, 2, logSize+1), "a batch of another log")

	for index := range uint64(rememberedBatchCount + 1) {
		require.Equal(t, 2*cost, computeRefund(0, 10+index, logSize))
	}
	require.Zero(t, computeRefund(0, 1, 10), "a replay of a forgotten batch")
	status = wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED
	require.Equal(t, 2*cost, computeRefund(0, 2, 9), "an old batch with an admission")
}
