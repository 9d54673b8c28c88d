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

// recordingReplica records the length of each block that it receives.
type recordingReplica struct {
	Replica
	lengths []int
}

func (r *recordingReplica) Receive(_ time.Duration, _ int, message replica.Inbound) {
	r.lengths = append(r.lengths, len(message.Content.GetBlock()))
}

func newInbound(length int) replica.Inbound {
	return replica.Inbound{Content: &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: make([]byte, length)}}, Block: &block.Block{}}
}

func TestMessagesDoNotWaitForTheLockAndKeepTheirOrder(t *testing.T) {
	recorder := &recordingReplica{}
	n := &node{replica: recorder}
	n.mutex.Lock()
	n.deliverMessage(1, newInbound(1))
	n.deliverMessage(1, newInbound(2))
	require.Empty(t, recorder.lengths)
	n.mutex.Unlock()
	n.deliverMessage(1, newInbound(3))
	require.Equal(t, []int{1, 2, 3}, recorder.lengths)
}

func TestInboxIsBoundedForEachPeer(t *testing.T) {
	var messages inbox
	require.False(t, messages.addMessage(1, newInbound(maxInboxBytes/2)))
	require.False(t, messages.addMessage(2, newInbound(maxInboxBytes/2)))
	require.True(t, messages.addMessage(1, newInbound(maxInboxBytes/2)))
	require.Len(t, messages.takeEntries(), 3)
	require.False(t, messages.addMessage(1, newInbound(1)))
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
		for !messages.addMessage(1, message) {
			waitingBytes += elementCount * int(elementBytes)
		}
		require.LessOrEqual(t, waitingBytes, maxInboxBytes)
	}
}
