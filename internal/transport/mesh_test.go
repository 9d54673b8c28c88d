package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/memorynet"
)

func TestMeshReportsTheCauseOfAnOutageAndReconnects(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 4)
		// Replica 1 runs with a wrong key, and replica 2 starts only after its outage is reported.
		network.startNodeWithKey(1, simkeys.DeriveReplicaKey(9)).Close()
		observer := network.startNode(0)
		time.Sleep(2*unreachableTimeout + time.Second)
		require.ErrorContains(t, *observer.unreachableReports[1].Load(), "has key")
		require.NotNil(t, observer.unreachableReports[2].Load())
		network.startNode(2)
		observer.waitUntilConnected(t, 2, true)
	})
}

func TestMeshDeliversInOrder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 4)
		receiver := network.startNode(0)
		for index := 1; index < 4; index++ {
			sender := network.startNode(index)
			sender.waitUntilConnected(t, 0, true)
			for sequence := range uint64(1000) {
				sender.Send(0, newSignatureMessage(sequence))
			}
		}
		var expectedSequences [4]uint64
		for range 3000 {
			next := receiver.receiveMessage(t)
			require.Equal(t, expectedSequences[next.peer], next.message.GetCheckpointSignature().GetCommitIndex())
			expectedSequences[next.peer]++
		}
	})
}

func TestMeshFollowsKeyReplacement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 4)
		receiver := network.startNode(0)
		replaced := network.startNode(1)
		replaced.waitUntilConnected(t, 0, true)
		receiver.waitUntilConnected(t, 1, true)

		verifierKey := simkeys.FormatVerifierKey(1, simkeys.DeriveReplicaKey(9))
		next, err := network.membership.WithReplacement(1, verifierKey, memorynet.GetAddress(9))
		require.NoError(t, err)
		receiver.SetMembership(next)
		replaced.Send(0, newSignatureMessage(1))
		replaced.waitUntilConnected(t, 0, false)
		receiver.waitUntilConnected(t, 1, false)

		network.membership = next
		replacement := network.startNodeWithKey(1, simkeys.DeriveReplicaKey(9))
		replacement.waitUntilConnected(t, 0, true)
		receiver.waitUntilConnected(t, 1, true)
		replacement.Send(0, newSignatureMessage(2))
		require.EqualValues(t, 2, receiver.receiveMessage(t).message.GetCheckpointSignature().GetCommitIndex())
		require.False(t, replaced.connected[0].Load())
	})
}

func TestMeshDetectsSilentPeerAndReconnects(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 4)
		receiver := network.startNode(0)
		sender := network.startNode(1)
		sender.waitUntilConnected(t, 0, true)
		network.Faults.SetPartition([][]int{{0}, {1}})
		sender.waitUntilConnected(t, 0, false)
		network.Faults.SetPartition(nil)
		sender.waitUntilConnected(t, 0, true)
		sender.Send(0, newSignatureMessage(7))
		require.EqualValues(t, 7, receiver.receiveMessage(t).message.GetCheckpointSignature().GetCommitIndex())
	})
}

// A server does not ping a client that keeps sending, so the heartbeats alone prove it alive.
func TestOneWayTrafficKeepsStreamOpen(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 4)
		receiver := network.startNode(0)
		sender := network.startNode(1)
		sender.waitUntilConnected(t, 0, true)
		for start := time.Now(); time.Since(start) < silenceTimeout+time.Second; time.Sleep(100 * time.Millisecond) {
			require.True(t, sender.connected[0].Load())
			sender.Send(0, newSignatureMessage(0))
			receiver.receiveMessage(t)
		}
	})
}

func TestCatchUpResponsesDoNotDisplaceBlocks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 4)
		receiver := network.startNode(0)
		sender := network.startNode(1)
		sender.waitUntilConnected(t, 0, true)
		chunk := &wire.PeerMessage{Kind: &wire.PeerMessage_SnapshotChunk{SnapshotChunk: &wire.SnapshotChunk{Data: make([]byte, 1<<20)}}}
		const blockCount = 200
		for index := range blockCount {
			sender.Send(0, chunk)
			sender.Send(0, &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: []byte{byte(index)}}})
		}
		chunkCount := 0
		for index := 0; index < blockCount; {
			if encoded := receiver.receiveMessage(t).message.GetBlock(); encoded == nil {
				chunkCount++
			} else {
				require.Equal(t, []byte{byte(index)}, encoded)
				index++
			}
		}
		require.Less(t, chunkCount, laneBytes>>20, "the blocks must overtake the queued chunks")
	})
}

func TestNewStreamReplacesOldOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 4)
		receiver := network.startNode(0)
		client := rpc.NewPeerServiceClient(network.dialServer(simkeys.DeriveReplicaKey(1)))
		var previous rpc.PeerService_StreamClient
		for sequence := range uint64(3 * MaxReplicaStreams) {
			stream, err := client.Stream(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&wire.Envelope{Messages: []*wire.PeerMessage{newSignatureMessage(sequence)}}))
			require.Equal(t, sequence, receiver.receiveMessage(t).message.GetCheckpointSignature().GetCommitIndex())
			for previous != nil && err == nil {
				_, err = previous.Recv()
			}
			require.True(t, previous == nil || status.Code(err) == codes.Aborted, "error: %v", err)
			previous = stream
		}
	})
}
