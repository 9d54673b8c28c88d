package transport

import (
	"crypto/ed25519"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

const testTimeout = 30 * time.Second

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func newMembership(t testing.TB, replicaCount int) (*cluster.Membership, []net.Listener) {
	var replicas []cluster.Replica
	var listeners []net.Listener
	for index := range replicaCount {
		verifierKey := simkeys.FormatVerifierKey(index, simkeys.DeriveReplicaKey(index))
		listeners = append(listeners, listenOnLoopback(t))
		replicas = append(replicas, cluster.Replica{Index: index, VerifierKey: verifierKey, Address: listeners[index].Addr().String()})
	}
	membership, err := cluster.NewMembership("test", 0, replicas)
	require.NoError(t, err)
	return membership, listeners
}

type delivery struct {
	peer    int
	message *wire.PeerMessage
}

type testNode struct {
	*Mesh
	deliveries chan delivery
	connected  [cluster.MaxReplicaCount]atomic.Bool
}

func startNode(t testing.TB, index int, key ed25519.PrivateKey, membership *cluster.Membership, listener net.Listener, addresses map[int]string) *testNode {
	node := &testNode{deliveries: make(chan delivery)}
	node.Mesh = NewMesh(MeshConfig{
		Self: index, Key: key, Addresses: addresses,
		Receive: func(peer int, messages []*wire.PeerMessage) {
			for _, message := range messages {
				select {
				case node.deliveries <- delivery{peer, message}:
				case <-t.Context().Done():
				}
			}
		},
		SetConnected: func(peer int, connected bool) {
			if node.connected[peer].Swap(connected) == connected {
				t.Errorf("SetConnected(%d, %t) repeats the previous value", peer, connected)
			}
		},
	})
	server, err := NewServer(key, acceptAnyKey, WithReplicaKeys(acceptAnyKey))
	require.NoError(t, err)
	node.Register(server)
	node.SetMembership(membership)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { node.Close(); server.Stop() })
	return node
}

func (n *testNode) waitUntilConnected(t testing.TB, peer int, expected bool) {
	t.Helper()
	require.Eventually(t, func() bool { return n.connected[peer].Load() == expected }, testTimeout, 5*time.Millisecond)
}

func (n *testNode) receiveMessage(t testing.TB) delivery {
	t.Helper()
	select {
	case next := <-n.deliveries:
		return next
	case <-time.After(testTimeout):
		require.FailNow(t, "no message arrived")
		return delivery{}
	}
}

func newSignatureMessage(commitIndex uint64) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_CheckpointSignature{CheckpointSignature: &wire.CheckpointSignature{CommitIndex: commitIndex}}}
}

func TestMeshReportsTheCauseOfAnOutageAndReconnects(t *testing.T) {
	t.Parallel()
	membership, listeners := newMembership(t, 4)
	// Replica 1 runs with a wrong key, and replica 2 starts only after its outage is reported.
	startNode(t, 1, simkeys.DeriveReplicaKey(9), membership, listeners[1], nil)
	var reports [4]atomic.Pointer[error]
	observer := &testNode{}
	observer.Mesh = NewMesh(MeshConfig{
		Key: simkeys.DeriveReplicaKey(0), unreachableTimeout: 2 * time.Second,
		SetConnected: func(peer int, connected bool) { observer.connected[peer].Store(connected) },
		ReportUnreachable: func(peer int, err error) {
			if reports[peer].Swap(&err) != nil && peer == 1 {
				t.Errorf("the outage of peer %d is reported twice", peer)
			}
		},
	})
	observer.SetMembership(membership)
	defer observer.Close()
	require.Eventually(t, func() bool { return reports[1].Load() != nil && reports[2].Load() != nil }, testTimeout, 5*time.Millisecond)
	require.ErrorContains(t, *reports[1].Load(), "has key")
	startNode(t, 2, simkeys.DeriveReplicaKey(2), membership, listeners[2], nil)
	observer.waitUntilConnected(t, 2, true)
}

func TestMeshDeliversInOrder(t *testing.T) {
	t.Parallel()
	membership, listeners := newMembership(t, 4)
	receiver := startNode(t, 0, simkeys.DeriveReplicaKey(0), membership, listeners[0], nil)
	for index := 1; index < 4; index++ {
		sender := startNode(t, index, simkeys.DeriveReplicaKey(index), membership, listeners[index], nil)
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
}

func TestMeshFollowsKeyReplacement(t *testing.T) {
	t.Parallel()
	membership, listeners := newMembership(t, 4)
	receiver := startNode(t, 0, simkeys.DeriveReplicaKey(0), membership, listeners[0], nil)
	replaced := startNode(t, 1, simkeys.DeriveReplicaKey(1), membership, listeners[1], nil)
	replaced.waitUntilConnected(t, 0, true)
	receiver.waitUntilConnected(t, 1, true)

	verifierKey := simkeys.FormatVerifierKey(1, simkeys.DeriveReplicaKey(9))
	listener := listenOnLoopback(t)
	next, err := membership.WithReplacement(1, verifierKey, listener.Addr().String())
	require.NoError(t, err)
	receiver.SetMembership(next)
	replaced.Send(0, newSignatureMessage(1))
	replaced.waitUntilConnected(t, 0, false)
	receiver.waitUntilConnected(t, 1, false)

	replacement := startNode(t, 1, simkeys.DeriveReplicaKey(9), next, listener, nil)
	replacement.waitUntilConnected(t, 0, true)
	receiver.waitUntilConnected(t, 1, true)
	replacement.Send(0, newSignatureMessage(2))
	require.EqualValues(t, 2, receiver.receiveMessage(t).message.GetCheckpointSignature().GetCommitIndex())
	require.False(t, replaced.connected[0].Load())
}

// startSilencingProxy forwards connections to address, and discards all bytes while isSilent.
func startSilencingProxy(t *testing.T, address string, isSilent *atomic.Bool) string {
	listener := listenOnLoopback(t)
	forward := func(destination, source net.Conn) {
		defer source.Close()
		buffer := make([]byte, 64<<10)
		for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
			if !isSilent.Load() {
				_, _ = destination.Write(buffer[:count])
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", address); err == nil {
				go forward(client, server)
				go forward(server, client)
			}
		}
	}()
	return listener.Addr().String()
}

func TestMeshDetectsSilentPeerAndReconnects(t *testing.T) {
	t.Parallel()
	membership, listeners := newMembership(t, 4)
	var isSilent atomic.Bool
	receiver := startNode(t, 0, simkeys.DeriveReplicaKey(0), membership, listeners[0], nil)
	sender := startNode(t, 1, simkeys.DeriveReplicaKey(1), membership, listeners[1], map[int]string{0: startSilencingProxy(t, listeners[0].Addr().String(), &isSilent)})
	sender.waitUntilConnected(t, 0, true)
	isSilent.Store(true)
	sender.waitUntilConnected(t, 0, false)
	isSilent.Store(false)
	sender.waitUntilConnected(t, 0, true)
	sender.Send(0, newSignatureMessage(7))
	require.EqualValues(t, 7, receiver.receiveMessage(t).message.GetCheckpointSignature().GetCommitIndex())
}

// A server does not ping a client that keeps sending, so the heartbeats alone prove it alive.
func TestOneWayTrafficKeepsStreamOpen(t *testing.T) {
	t.Parallel()
	membership, listeners := newMembership(t, 4)
	receiver := startNode(t, 0, simkeys.DeriveReplicaKey(0), membership, listeners[0], nil)
	sender := startNode(t, 1, simkeys.DeriveReplicaKey(1), membership, listeners[1], nil)
	sender.waitUntilConnected(t, 0, true)
	for start := time.Now(); time.Since(start) < silenceTimeout+time.Second; time.Sleep(10 * time.Millisecond) {
		require.True(t, sender.connected[0].Load())
		sender.Send(0, newSignatureMessage(0))
		receiver.receiveMessage(t)
	}
}

func TestCatchUpResponsesDoNotDisplaceBlocks(t *testing.T) {
	t.Parallel()
	membership, listeners := newMembership(t, 4)
	receiver := startNode(t, 0, simkeys.DeriveReplicaKey(0), membership, listeners[0], nil)
	sender := startNode(t, 1, simkeys.DeriveReplicaKey(1), membership, listeners[1], nil)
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
}

func TestNewStreamReplacesOldOne(t *testing.T) {
	t.Parallel()
	membership, listeners := newMembership(t, 4)
	receiver := startNode(t, 0, simkeys.DeriveReplicaKey(0), membership, listeners[0], nil)
	client := rpc.NewPeerServiceClient(dialServer(t, listeners[0].Addr().String(), simkeys.DeriveReplicaKey(1)))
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
}
