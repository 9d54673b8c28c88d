package node

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/replica"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// recordingStage records the length of each block that it receives.
type recordingStage struct {
	replica.Stage
	lengths []int
}

func (r *recordingStage) Receive(_ time.Duration, _ int, message replica.Inbound) {
	r.lengths = append(r.lengths, len(message.Content.GetBlock()))
}

func newInbound(length int) replica.Inbound {
	return replica.Inbound{Content: &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: make([]byte, length)}}, Block: &block.Block{}}
}

func TestMessagesDoNotWaitForTheLockAndKeepTheirOrder(t *testing.T) {
	recorder := &recordingStage{}
	loop := &stageLoop{stage: recorder, getTime: (&node{}).getTime}
	loop.mutex.Lock()
	loop.deliverEntry(inboxEntry{peer: 1, message: newInbound(1)})
	loop.deliverEntry(inboxEntry{peer: 1, message: newInbound(2)})
	loop.tryDrainInbox()
	require.Empty(t, recorder.lengths)
	loop.mutex.Unlock()
	loop.deliverEntry(inboxEntry{peer: 1, message: newInbound(3)})
	loop.tryDrainInbox()
	require.Equal(t, []int{1, 2, 3}, recorder.lengths)
}

func TestInboxIsBoundedForEachPeer(t *testing.T) {
	var messages inbox
	require.False(t, messages.addEntry(inboxEntry{peer: 1, message: newInbound(maxInboxBytes / 2)}))
	require.False(t, messages.addEntry(inboxEntry{peer: 2, message: newInbound(maxInboxBytes / 2)}))
	require.True(t, messages.addEntry(inboxEntry{peer: 1, message: newInbound(maxInboxBytes / 2)}))
	require.Len(t, messages.takeEntries(), 3)
	require.False(t, messages.addEntry(inboxEntry{peer: 1, message: newInbound(1)}))
}

func TestInboxBoundsDecodedBytes(t *testing.T) {
	const elementCount = 10_000
	request := &wire.RoundCertificate{Acknowledgements: make([]*wire.Acknowledgement, elementCount)}
	for index := range request.Acknowledgements {
		request.Acknowledgements[index] = &wire.Acknowledgement{}
	}
	emptyItems := newInbound(2 * elementCount)
	emptyItems.Block.Items = make([][]byte, elementCount)
	for elementBytes, message := range map[uintptr]replica.Inbound{
		unsafe.Sizeof(wire.Acknowledgement{}): {Content: &wire.PeerMessage{Kind: &wire.PeerMessage_RoundCertificate{RoundCertificate: request}}},
		unsafe.Sizeof([]byte{}):               emptyItems,
	} {
		var messages inbox
		waitingBytes := 0
		for !messages.addEntry(inboxEntry{peer: 1, message: message}) {
			waitingBytes += elementCount * int(elementBytes)
		}
		require.LessOrEqual(t, waitingBytes, maxInboxBytes)
	}
}
