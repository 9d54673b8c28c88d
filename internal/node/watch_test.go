package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/ledger"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

func TestUnreadReceiptsAreBoundedForEachKey(t *testing.T) {
	const batchSize = 4096
	var s sessions
	results := make([]*wire.Receipt, batchSize)
	deliverBatches := func(clientKey string, session uint64) {
		for range maxQueuedReceipts {
			s.deliverReceipts([]ledger.ClientReceipt{{ClientKey: []byte(clientKey), BatchReceipt: &wire.BatchReceipt{Session: session, Receipts: results}}})
		}
	}
	registerSession := func(clientKey string, session uint64) (*receiptQueue, func()) {
		queue, unregister, err := s.registerSession(clientKey, session)
		require.NoError(t, err)
		return queue, unregister
	}
	stalled, unregisterStalled := registerSession("A", 1)
	sameKey, _ := registerSession("A", 2)
	otherKey, _ := registerSession("B", 1)
	deliverBatches("A", 1)
	deliverBatches("A", 2)
	deliverBatches("B", 1)
	require.Equal(t, maxUnreadResults/batchSize, len(stalled.receipts))
	require.Zero(t, len(sameKey.receipts))
	require.Equal(t, maxUnreadResults/batchSize, len(otherKey.receipts))

	taken := stalled.takeReceipts(<-stalled.receipts)
	require.Equal(t, maxNotificationResults/batchSize, len(taken))
	unregisterStalled()
	deliverBatches("A", 2)
	require.Equal(t, maxUnreadResults/batchSize, len(sameKey.receipts))
}

func TestNotificationOfAFullQueueIsWithinTheBoundsOfItsReader(t *testing.T) {
	for _, test := range []struct{ resultCount, detailBytes int }{{1, 90_000}, {1, 0}, {8, 0}, {500, 0}, {1000, 0}} {
		var s sessions
		queue, _, err := s.registerSession("A", 1)
		require.NoError(t, err)
		results := slices.Repeat([]*wire.Receipt{{Status: wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED, Detail: strings.Repeat("x", test.detailBytes)}}, test.resultCount)
		for range maxQueuedReceipts {
			s.deliverReceipts([]ledger.ClientReceipt{{ClientKey: []byte("A"), BatchReceipt: &wire.BatchReceipt{Session: 1, Receipts: results}}})
		}
		_, err = wire.Decode(wire.Encode(&wire.Notification{Receipts: queue.takeReceipts(<-queue.receipts)}), &wire.Notification{})
		require.NoError(t, err, "%+v", test)
	}
}
