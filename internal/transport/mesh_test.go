package transport

import (
	"bytes"
	"crypto/ed25519"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/wire"
)

const testTimeout = 30 * time.Second

func newKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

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
		verifierKey, err := cluster.FormatVerifierKey(index, getPublicKey(newKey(byte(index))))
		require.NoError(t, err)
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
	server, err := NewServer(key, func(ed25519.PublicKey) bool { return true })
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

func TestMeshDeliversInOrder(t *testing.T) {
	t.Parallel()
	membership, listeners := newMembership(t, 4)
	receiver := startNode(t, 0, newKey(0), membership, listeners[0], nil)
	for index := 1; index < 4; index++ {
		sender := startNode(t, index, newKey(byte(index)), membership, listeners[index], nil)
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
