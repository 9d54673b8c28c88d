package transport

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

func TestForwardedFramesDoNotDelayTheMessagesOfTheForwarder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := startConnectedNodes(t, 4)
		forwarder, target, origins := nodes[0], nodes[1], nodes[2:]
		unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 15, protowire.VarintType), 0)
		header := protowire.AppendBytes(protowire.AppendTag(nil, 1, protowire.BytesType), bytes.Repeat(unknownField, 256))
		packet := bytes.Repeat(header, 64)
		for range 50 {
			for _, origin := range slices.Repeat(origins, 3) {
				origin.queues[0].pushFrame(&wire.RelayFrame{Origin: uint32(origin.config.Self), Target: 1, Packet: packet, Signature: make([]byte, 64)})
			}
			require.Equal(t, linkDelay, measureBroadcast(t, newSignatureMessage(1), forwarder, target))
		}
		require.Greater(t, forwarder.frameBytes.total.Load(), int64(250*len(packet)))
	})
}

func TestCostlyFramesDelayOnlyTheirOwnOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, processingTimes := time.Now(), [2]chan time.Duration{make(chan time.Duration, 100), make(chan time.Duration, 100)}
		inbox := &frameInbox{sender: 2, processFrame: func(_ int, frame *wire.RelayFrame) int {
			processingTimes[frame.GetOrigin()] <- time.Since(start)
			return pathCostPerSecond
		}}
		inbox.replicaCount.Store(4)
		frame := &wire.RelayFrame{Packet: make([]byte, maxChunkBytes)}
		for range 100 {
			inbox.pushFrame(t.Context(), frame)
		}
		inbox.pushFrame(t.Context(), &wire.RelayFrame{Origin: 1})
		require.Zero(t, <-processingTimes[1])
		time.Sleep(5500 * time.Millisecond)
		require.Len(t, processingTimes[0], 7, "the burst, the frame in debt, and one for each second")
		time.Sleep(time.Hour)
		require.InDelta(t, originFrameBytes/maxChunkBytes+1, len(processingTimes[0]), 1)
	})
}

func TestRepeatedHeaderCausesOneCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin, relay := NewRelay(0, simkeys.DeriveReplicaKey(0)), NewRelay(2, simkeys.DeriveReplicaKey(2))
		defer relay.cancel()
		membership, copyCount := newTestNetwork(t, 4).membership, 0
		origin.setMembership(membership)
		relay.setMembership(membership)
		relay.queueFrame = func(int, *wire.RelayFrame) { copyCount++ }
		headers := append(slices.Repeat([]*wire.RelayHeader{{Target: 3}}, 60), &wire.RelayHeader{Target: 2, TargetNonce: relay.peers[0].nonce, Sequence: 1})
		relay.receiveFrame(1, addressFrame(origin.signPacket(headers, &wire.RelayChunk{}), 2, 1<<3))
		require.Equal(t, 1, copyCount)
	})
}
