package transport

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
	"github.com/lorvane/quorate/internal/sim/simkeys"
	"github.com/lorvane/quorate/internal/testutil/memorynet"
)

const testTimeout = 30 * time.Second

// testNetwork runs on in-memory connections. Tests create it inside synctest.Test, so that no
// timeout depends on the speed of the machine.
type testNetwork struct {
	*memorynet.Network
	t          *testing.T
	membership *cluster.Membership
}

func newMembership(t testing.TB, replicaCount int, getAddress func(index int) string) *cluster.Membership {
	var replicas []cluster.Replica
	for index := range replicaCount {
		verifierKey := simkeys.FormatVerifierKey(index, simkeys.DeriveReplicaKey(index))
		replicas = append(replicas, cluster.Replica{Index: index, VerifierKey: verifierKey, Address: getAddress(index)})
	}
	membership, err := cluster.NewMembership("test", 0, replicas)
	require.NoError(t, err)
	return membership
}

func newTestNetwork(t *testing.T, replicaCount int) *testNetwork {
	return &testNetwork{memorynet.New(t), t, newMembership(t, replicaCount, memorynet.GetAddress)}
}

// dialServer returns a client of node 0.
func (n *testNetwork) dialServer(key ed25519.PrivateKey, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := Dial(memorynet.GetAddress(0), key, signing.GetPublicKey(simkeys.DeriveReplicaKey(0)), append(options, WithDialer(n.Dial))...)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { connection.Close() })
	return connection
}

type delivery struct {
	peer    int
	message *wire.PeerMessage
}

type byteCounter struct {
	prometheus.Counter
	total atomic.Int64
}

func (c *byteCounter) Add(byteCount float64) { c.total.Add(int64(byteCount)) }

type testNode struct {
	*Mesh
	deliveries         chan delivery
	connected          [cluster.MaxReplicaCount]atomic.Bool
	unreachableReports [cluster.MaxReplicaCount]atomic.Pointer[error]
	relayedReportCount atomic.Int32
	frameBytes         byteCounter
	stop               func()
}

func (n *testNetwork) startNode(index int) *testNode {
	return n.startNodeWithKey(index, simkeys.DeriveReplicaKey(index))
}

func (n *testNetwork) startNodeWithKey(index int, key ed25519.PrivateKey) *testNode {
	return serveMesh(n.t, MeshConfig{Self: index, Key: key, Dialer: n.NewFaultyDialer(index)}, n.membership, n.Listen(n.membership.Replicas[index].Address))
}

func serveMesh(t testing.TB, config MeshConfig, membership *cluster.Membership, listener net.Listener) *testNode {
	node := &testNode{deliveries: make(chan delivery)}
	ctx, cancel := context.WithCancel(t.Context())
	config.Relay = NewRelay(config.Self, config.Key)
	config.Relay.SentBytes = &node.frameBytes
	config.Relay.ReportRelayed = func(int, replicaset.Set) { node.relayedReportCount.Add(1) }
	config.Receive = func(peer int, messages []*wire.PeerMessage) {
		for _, message := range messages {
			select {
			case node.deliveries <- delivery{peer, message}:
			case <-ctx.Done():
			}
		}
	}
	config.SetConnected = func(peer int, connected bool) {
		if node.connected[peer].Swap(connected) == connected {
			t.Errorf("SetConnected(%d, %t) repeats the previous value", peer, connected)
		}
		node.unreachableReports[peer].Store(nil)
	}
	config.ReportUnreachable = func(peer int, err error) {
		if node.unreachableReports[peer].Swap(&err) != nil {
			t.Errorf("the outage of peer %d is reported twice", peer)
		}
	}
	node.Mesh = NewMesh(config)
	server, err := NewServer(config.Key, acceptAnyKey, WithReplicaKeys(acceptAnyKey))
	require.NoError(t, err)
	node.Register(server)
	rpc.RegisterClientServiceServer(server, echoService{})
	node.SetMembership(membership)
	go func() { _ = server.Serve(listener) }()
	go func() { _ = server.Serve(config.Relay.GetListener()) }()
	node.stop = func() { cancel(); node.Close(); server.Stop() }
	t.Cleanup(node.stop)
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

func newBlockMessage(byteCount int) *wire.PeerMessage {
	return &wire.PeerMessage{Kind: &wire.PeerMessage_Block{Block: make([]byte, byteCount)}}
}
