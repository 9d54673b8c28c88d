package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

const (
	linkDelay = 40 * time.Millisecond
	// failoverTime covers the detection of a silent path, and a round trip through an intermediate node.
	failoverTime = failureSilenceTicks*tickInterval + 5*linkDelay
	// startupTime suffices for a started node to become a neighbor and to be relayed.
	startupTime = (minNeighborHeartbeats+4)*tickInterval + failoverTime
)

func startConnectedNodes(t *testing.T, nodeCount int) (network *testNetwork, nodes []*testNode) {
	network = newTestNetwork(t, nodeCount)
	network.Faults.SetConditions(faultproxy.Conditions{Delay: linkDelay})
	for index := range nodeCount {
		nodes = append(nodes, network.startNode(index))
	}
	time.Sleep(startupTime)
	return network, nodes
}

func (n *testNetwork) partitionNodes(sides ...[]int) {
	n.Faults.SetPartition(sides)
	time.Sleep(failoverTime)
}

func (n *testNode) isRelayed(peer int) bool { return n.relay.GetRoute(peer).IsRelayed() }

// frameFault receives each frame that a Byzantine node should forward, and a function that sends a frame.
type frameFault func(frame *wire.RelayFrame, send func(*wire.RelayFrame))

func (n *testNode) injectFault(fault frameFault) {
	n.relay.mutex.Lock()
	defer n.relay.mutex.Unlock()
	n.relay.queueFrame = func(peer int, frame *wire.RelayFrame) {
		if int(frame.GetOrigin()) == n.config.Self {
			n.queues[peer].pushFrame(frame)
		} else {
			fault(frame, n.queues[peer].pushFrame)
		}
	}
}

// measureBroadcast returns the time until message is the next delivery of each receiver.
func measureBroadcast(t *testing.T, message *wire.PeerMessage, sender *testNode, receivers ...*testNode) time.Duration {
	t.Helper()
	start := time.Now()
	for _, receiver := range receivers {
		sender.Send(receiver.config.Self, message)
	}
	for _, receiver := range receivers {
		received := receiver.receiveMessage(t)
		require.Equal(t, sender.config.Self, received.peer)
		require.True(t, message.EqualVT(received.message))
	}
	return time.Since(start)
}

func TestBroadcastCrossesAPartitionOnceAndOnlyUntilItHeals(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startConnectedNodes(t, 5)
		bridge := nodes[1]
		require.Zero(t, bridge.frameBytes.total.Load())
		network.partitionNodes([]int{0}, []int{2, 3, 4})
		require.LessOrEqual(t, measureBroadcast(t, newBlockMessage(200_000), nodes[0], nodes[2:]...), 3*linkDelay+2*broadcastDelay)
		require.InEpsilon(t, 200_000, bridge.frameBytes.total.Load(), 0.05)
		measureBroadcast(t, newBlockMessage(3*sessionWindowBytes), nodes[4], nodes[0])
		time.Sleep(2 * sessionTicks * tickInterval)
		require.EqualValues(t, 3, nodes[0].relayedReportCount.Load(), "an idle session must stay open")

		network.Faults.SetPartition(nil)
		time.Sleep(startupTime)
		forwardedBytes := bridge.frameBytes.total.Load()
		require.Equal(t, linkDelay, measureBroadcast(t, newSignatureMessage(1), nodes[0], nodes[2:]...))
		time.Sleep(sessionTicks * tickInterval)
		require.Equal(t, forwardedBytes, bridge.frameBytes.total.Load())
	})
}

func TestHonestCommonNeighborBoundsTheDelay(t *testing.T) {
	t.Parallel()
	const delayBound = resendTicks*tickInterval + 2*linkDelay + 2*broadcastDelay
	for name, fault := range map[string]frameFault{
		"drop": func(*wire.RelayFrame, func(*wire.RelayFrame)) {},
		"delay and replay": func(frame *wire.RelayFrame, send func(*wire.RelayFrame)) {
			time.AfterFunc(1500*time.Millisecond, func() { send(frame); send(frame) })
		},
		"forge": func(frame *wire.RelayFrame, send func(*wire.RelayFrame)) {
			var packet wire.RelayPacket
			_ = packet.UnmarshalVT(frame.GetPacket())
			packet.Chunk = &wire.RelayChunk{Data: wire.Encode(&wire.Envelope{Messages: []*wire.PeerMessage{newBlockMessage(1)}}), IsLast: true}
			frame.Packet = wire.Encode(&packet)
			send(frame)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				// Nodes 1 to 4 are intermediate nodes, and node 5 can make the copy for node 6.
				network, nodes := startConnectedNodes(t, 7)
				for _, faultyNodes := range [][]int{{1, 2}, {3, 5}} {
					for index, node := range nodes {
						if node.injectFault(func(frame *wire.RelayFrame, send func(*wire.RelayFrame)) { send(frame) }); slices.Contains(faultyNodes, index) {
							node.injectFault(fault)
						}
					}
					network.partitionNodes([]int{0}, []int{5, 6})
					for rotation := range 4 {
						nodes[0].relay.mutex.Lock()
						nodes[0].relay.rotation = rotation
						nodes[0].relay.mutex.Unlock()
						require.LessOrEqual(t, measureBroadcast(t, newSignatureMessage(uint64(rotation)), nodes[0], nodes[5:]...), delayBound)
					}
				}
			})
		})
	}
}

func TestRestartedPeerGetsNoPacketOfAnEarlierSession(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startConnectedNodes(t, 4)
		var replays []func()
		nodes[2].injectFault(func(frame *wire.RelayFrame, send func(*wire.RelayFrame)) {
			replays = append(replays, func() { send(frame) })
			send(frame)
		})
		network.partitionNodes([]int{0, 1}, []int{3})
		measureBroadcast(t, newSignatureMessage(1), nodes[0], nodes[3])
		nodes[3].stop()
		restarted := network.startNode(3)
		for range 3 {
			time.Sleep(startupTime / 2)
			nodes[2].relay.mutex.Lock()
			for _, replay := range replays {
				replay()
			}
			nodes[2].relay.mutex.Unlock()
		}
		measureBroadcast(t, newSignatureMessage(2), nodes[0], restarted)
		measureBroadcast(t, newSignatureMessage(3), restarted, nodes[0])
	})
}

// A node that is not scheduled is silent to all of its peers at once.
func TestStalledNodeIsNotRelayed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startConnectedNodes(t, 4)
		for _, stall := range []time.Duration{900 * time.Millisecond, 2 * time.Second, 2 * silenceTimeout} {
			network.Faults.SetPartition([][]int{{0, 1, 2}, {3}})
			time.Sleep(stall)
			network.Faults.SetPartition(nil)
			time.Sleep(startupTime)
		}
		for _, node := range nodes {
			require.Zero(t, node.frameBytes.total.Load())
		}
	})
}

func TestCallsFollowTheRoute(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startConnectedNodes(t, 4)
		links := NewLinks(LinksConfig{
			Key: simkeys.DeriveReplicaKey(0), Dialer: network.NewFaultyDialer(0), Relay: nodes[0].relay, Run: func(link *Link) { <-link.Context.Done() },
		})
		defer links.Close()
		links.SetMembership(network.membership)
		measureCall := func(byteCount int) time.Duration {
			batch := &wire.SubmissionBatch{Submissions: slices.Repeat([]*wire.Submission{{Claim: make([]byte, byteCount/16)}}, 16)}
			start, item := time.Now(), &wire.Item{Kind: &wire.Item_Submissions{Submissions: batch}}
			_, err := rpc.NewClientServiceClient(links.Get(3).Connection).Submit(t.Context(), item, grpc.WaitForReady(true))
			require.NoError(t, err)
			return time.Since(start)
		}
		measureCall(1)
		for range 2 {
			network.partitionNodes([]int{0}, []int{3})
			require.Less(t, measureCall(2*sessionWindowBytes), 2*time.Second)
			require.Equal(t, 4*linkDelay, measureCall(1))
			network.Faults.SetPartition(nil)
			time.Sleep(startupTime)
			measureCall(1)
			require.Equal(t, 2*linkDelay, measureCall(1))
		}
	})
}

func TestExcludedReplicaTakesNoPartInASession(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network, nodes := startConnectedNodes(t, 4)
		network.partitionNodes([]int{0, 1}, []int{3})
		for _, test := range []struct{ observer, excluded int }{{2, 0}, {2, 3}, {0, 2}, {0, 3}} {
			require.True(t, nodes[0].isRelayed(3))
			nodes[test.observer].relay.SetExcluded(1 << test.excluded)
			time.Sleep(sessionTicks*tickInterval + 2*failoverTime)
			require.False(t, nodes[0].isRelayed(3), "%+v", test)
			nodes[test.observer].relay.SetExcluded(0)
			time.Sleep(failoverTime)
		}
	})
}

func TestForwardingIsBoundedForEachOriginAndTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, queue := NewRelay(0, simkeys.DeriveReplicaKey(0)), newSendQueue()
		relay.setMembership(newTestNetwork(t, 4).membership)
		queue.addStreams(1)
		packet := make([]byte, maxPacketBytes+1)
		countForwarded := func(origin int, target uint32, packetBytes int) (forwardedCount int) {
			relay.queueFrame = func(_ int, frame *wire.RelayFrame) { forwardedCount++; queue.pushFrame(frame) }
			for range 2000 {
				relay.receiveFrame(origin, &wire.RelayFrame{Origin: uint32(origin), Target: target, Packet: packet[:packetBytes], Signature: packet[:64]})
			}
			return forwardedCount
		}
		const frameBytes = 32 << 10
		const packetBytes, targetBurstCount = frameBytes - frameOverheadBytes, originFrameBytes / frameBytes
		require.Equal(t, targetBurstCount+2*surplusBytesPerSecond/frameBytes, countForwarded(1, 2, packetBytes))
		require.Equal(t, targetBurstCount, countForwarded(1, 3, packetBytes), "a target keeps its own share")
		require.Equal(t, targetBurstCount+2*surplusBytesPerSecond/frameBytes, countForwarded(3, 2, packetBytes))
		require.InDelta(t, originFrameBytes, queue.frameBytes[1], frameBytes)
		require.Equal(t, queue.frameBytes[1], queue.frameBytes[3], "a full share must not displace another origin")
		require.Equal(t, 2*targetFramesPerSecond, countForwarded(2, 1, 1))
		time.Sleep(time.Second)
		require.Zero(t, countForwarded(1, 2, len(packet))+countForwarded(1, 0, 1)+countForwarded(1, 200, 1))
		require.Equal(t, (targetBytesPerSecond+surplusBytesPerSecond)/frameBytes, countForwarded(1, 2, packetBytes))
	})
}

func TestGroupMessagesKeepsOrderAndSendsABroadcastOnce(t *testing.T) {
	request, first, second := newSignatureMessage(0), newSignatureMessage(1), newSignatureMessage(2)
	require.Equal(t, []messageGroup{{0b010, []*wire.PeerMessage{request}}, {0b111, []*wire.PeerMessage{first, second}}},
		groupMessages(map[int][]*wire.PeerMessage{0: {first, second}, 1: {request, first, second}, 2: {first, second}}))
}
