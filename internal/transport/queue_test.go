package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func drainQueue(t *testing.T, queue *sendQueue) (messageCount int) {
	for envelope := queue.takeEnvelope(); envelope != nil; envelope = queue.takeEnvelope() {
		require.LessOrEqual(t, envelope.SizeVT(), MaxMessageBytes)
		messageCount += len(envelope.GetMessages())
	}
	return messageCount
}

func TestQueueDropsWhatItCannotSend(t *testing.T) {
	queue, message := newSendQueue(), newBlockMessage(1<<20-100)
	require.Equal(t, droppedDisconnected, queue.pushMessage(message))
	require.Zero(t, drainQueue(t, queue), "disconnected")

	queue.addStreams(1)
	require.Equal(t, notDropped, queue.pushMessage(message))
	for range 100 {
		queue.pushMessage(message)
	}
	require.Equal(t, droppedQueueFull, queue.pushMessage(message))
	require.Equal(t, laneBytes>>20, drainQueue(t, queue), "full")

	queue.pushMessage(message)
	queue.pushMessage(newBlockMessage(MaxMessageBytes))
	queue.pushMessage(newBlockMessage(MaxMessageBytes - 100))
	require.Equal(t, 2, drainQueue(t, queue), "oversized")

	queue.pushMessage(message)
	queue.addStreams(-1)
	require.Zero(t, drainQueue(t, queue), "queued before a disconnection")
}
