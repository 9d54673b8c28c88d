package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/memorynet"
)

func TestCatchUpRateGrowsOnlyWhileTheLinkHasSpareCapacity(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const messageBytes, periodSeconds = congestedBulkBytesPerSecond / 4, 20
		isCongested, hasSpareCapacity := true, true
		pacer, queue := newBulkPacer(func() bool { return isCongested }, func() bool { return hasSpareCapacity }), newSendQueue()
		measureRate := func(seconds int) int {
			byteCount := 0
			for end := time.Now().Add(time.Duration(seconds) * time.Second); time.Now().Before(end); <-queue.ready {
				require.True(t, pacer.admitMessage(queue, messageBytes))
				byteCount += messageBytes
			}
			return byteCount / seconds
		}
		require.Greater(t, measureRate(periodSeconds), 10*congestedBulkBytesPerSecond)
		hasSpareCapacity = false
		require.Equal(t, congestedBulkBytesPerSecond, measureRate(periodSeconds))

		hasSpareCapacity = true
		measureRate(periodSeconds)
		isCongested = false
		require.True(t, pacer.admitMessage(queue, messageBytes))
		isCongested = true
		require.Less(t, measureRate(1), 2*congestedBulkBytesPerSecond, "each congestion must start at the lowest rate")
	})
}

func TestMeshRaisesTheCatchUpRateWithSpareCapacity(t *testing.T) {
	t.Parallel()
	for _, hasSpareCapacity := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const chunkCount = 30
			network := newTestNetwork(t, 4)
			sender := serveMesh(t, MeshConfig{
				Key: simkeys.DeriveReplicaKey(0), Dialer: network.NewFaultyDialer(0),
				IsCongested: func() bool { return true }, HasSpareCapacity: func() bool { return hasSpareCapacity },
			}, network.membership, network.Listen(memorynet.GetAddress(0)))
			receiver := network.startNode(1)
			sender.waitUntilConnected(t, 1, true)
			start := time.Now()
			for range chunkCount {
				sender.Send(1, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunk{SnapshotChunk: &wire.SnapshotChunk{Data: make([]byte, congestedBulkBytesPerSecond)}}})
			}
			for range chunkCount {
				receiver.receiveMessage(t)
			}
			require.Equal(t, hasSpareCapacity, time.Since(start) < chunkCount*time.Second/2)
		})
	}
}

func TestCongestedNodeSharesOneRateAmongItsCatchUpResponses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const chunkCount, chunkBytes, congestedSeconds = 40, congestedBulkBytesPerSecond / 3, 10
		var isCongested atomic.Bool
		isCongested.Store(true)
		network := newTestNetwork(t, 4)
		config := MeshConfig{Key: simkeys.DeriveReplicaKey(0), Dialer: network.NewFaultyDialer(0), IsCongested: isCongested.Load}
		sender := serveMesh(t, config, network.membership, network.Listen(memorynet.GetAddress(0)))
		var chunkCounts, signatureCounts [4]atomic.Int32
		for peer := 1; peer < 4; peer++ {
			receiver := network.startNode(peer)
			sender.waitUntilConnected(t, peer, true)
			go func() {
				for {
					select {
					case next := <-receiver.deliveries:
						if next.message.GetSnapshotChunk() != nil {
							chunkCounts[peer].Add(1)
						} else {
							signatureCounts[peer].Add(1)
						}
					case <-t.Context().Done():
						return
					}
				}
			}()
		}
		for peer := 1; peer < 4; peer++ {
			for range chunkCount {
				sender.Send(peer, &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunk{SnapshotChunk: &wire.SnapshotChunk{Data: make([]byte, chunkBytes)}}})
			}
			sender.Send(peer, newSignatureMessage(1))
		}
		time.Sleep(congestedSeconds * time.Second)
		for peer := 1; peer < 4; peer++ {
			require.InDelta(t, congestedSeconds, chunkCounts[peer].Load(), 2)
			require.EqualValues(t, 1, signatureCounts[peer].Load())
		}
		isCongested.Store(false)
		time.Sleep(2 * time.Second)
		for peer := 1; peer < 4; peer++ {
			require.EqualValues(t, chunkCount, chunkCounts[peer].Load())
		}
	})
}
