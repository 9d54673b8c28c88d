package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/protocol/wire"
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
	require.InEpsilon(t, messageBytes, forwardedBytes, 0.1)
}

// queuedLinkDelay stands for a queue, because it begins after the connections have measured their round trips.
const queuedLinkDelay = 300 * time.Millisecond

func TestBroadcastCrossesACongestedCommonNeighborOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const messageBytes = 50_000
		network, nodes := startConnectedNodes(t, 5)
		network.partitionNodes([]int{0}, []int{2, 3, 4})
		network.Faults.SetConditions(faultproxy.Conditions{Delay: queuedLinkDelay})
		time.Sleep(startupTime)
		measureBroadcast(t, newBlockMessage(messageBytes), nodes[0], nodes[2:]...)
		time.Sleep(sessionTicks * tickInterval)
		require.Less(t, nodes[1].frameBytes.total.Load(), int64(2*messageBytes))

		network.Faults.SetConditions(faultproxy.Conditions{Delay: linkDelay})
		time.Sleep(2 * maxQueueTicks * tickInterval)
		require.Zero(t, nodes[0].relay.GetQueueDelay(2), "the timeouts must return to their bounds without a queue")
	})
}

func TestOneCongestedCommonNeighborDelaysNoResend(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startConnectedNodes(t, 4)
		network.partitionNodes([]int{0}, []int{3})
		relay := nodes[0].relay
		for index, expected := range []time.Duration{0, maxQueueTicks * tickInterval} {
			relay.mutex.Lock()
			relay.peers[1+index].direct.probe.delayTicks = maxQueueTicks
			relay.mutex.Unlock()
			require.InDelta(t, expected, relay.GetQueueDelay(3), float64(tickInterval))
		}
	})
}
