package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// The only common neighbor loses no frame, but its link needs 3 s for the message.
func TestQueuedPacketsDoNotCrossTheOnlyCommonNeighborTwice(t *testing.T) {
	t.Parallel()
	const messageBytes, bytesPerSecond = 450_000, 150_000
	var forwardedBytes float64
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startConnectedNodes(t, 4)
		network.partitionNodes([]int{0}, []int{2, 3})
		var queueEndTimes [4]time.Time
		nodes[1].injectFault(func(frame *wire.RelayFrame, send func(*wire.RelayFrame)) {
			queueDelay := max(0, time.Until(queueEndTimes[frame.GetTarget()])) + time.Duration(frame.SizeVT())*time.Second/bytesPerSecond
			queueEndTimes[frame.GetTarget()] = time.Now().Add(queueDelay)
			time.AfterFunc(queueDelay, func() { send(frame) })
		})
		measureBroadcast(t, newBlockMessage(messageBytes), nodes[0], nodes[2])
		time.Sleep(sessionTicks * tickInterval)
		forwardedBytes = float64(nodes[1].frameBytes.total.Load())
	})
	knownissue.ExpectFailure(t, "slow-bridge-stops-ordering.md", func(t testing.TB) { require.InEpsilon(t, messageBytes, forwardedBytes, 0.1) })
}
