package transport

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/bench/faultproxy"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/sim/simkeys"
)

// relayingNode is a mesh with a relay, behind a faultproxy.Network.
type relayingNode struct {
	*Mesh
	relay   *Relay
	senders chan int
}

func startRelayingNodes(t *testing.T, network *faultproxy.Network, nodeCount int) (nodes []relayingNode) {
	membership, listeners := newMembership(t, nodeCount)
	for index := range nodeCount {
		key, addresses := simkeys.DeriveReplicaKey(index), map[int]string{}
		for peer, listener := range listeners {
			var err error
			addresses[peer], err = network.AddRoute(index, peer, listener.Addr().String())
			require.NoError(t, err)
		}
		node := relayingNode{relay: NewRelay(index, key, addresses), senders: make(chan int)}
		node.Mesh = NewMesh(MeshConfig{
			Self: index, Key: key, Addresses: addresses, Relay: node.relay, SetConnected: func(int, bool) {},
			Receive: func(peer int, _ []*wire.PeerMessage) {
				select {
				case node.senders <- peer:
				default:
				}
			},
		})
		server, err := NewServer(key, acceptAnyKey, WithReplicaKeys(acceptAnyKey), WithRelay(node.relay))
		require.NoError(t, err)
		node.Register(server)
		node.relay.SetMembership(membership)
		node.SetMembership(membership)
		go func() { _ = server.Serve(listeners[index]) }()
		t.Cleanup(func() { node.Close(); node.relay.Close(); server.Stop() })
		nodes = append(nodes, node)
	}
	return nodes
}

func waitForDelivery(t *testing.T, nodes []relayingNode, sender, receiver int) {
	t.Helper()
	require.Eventually(t, func() bool {
		nodes[sender].Send(receiver, newSignatureMessage(1))
		select {
		case peer := <-nodes[receiver].senders:
			return peer == sender
		case <-time.After(50 * time.Millisecond):
			return false
		}
	}, testTimeout, time.Millisecond)
}

// countRelayConnections returns the probes and tunnels that caller has open at the node.
func (n relayingNode) countRelayConnections(caller int) int {
	connections := n.relay.connections
	connections.mutex.Lock()
	defer connections.mutex.Unlock()
	if usage := connections.usages[string(n.relay.links.Get(caller).key)]; usage != nil {
		return usage.count
	}
	return 0
}

// Nodes 0 and 1 are cut from node 3, and node 2 reaches all.
func TestRelayBridgesPartitionOnlyUntilItHeals(t *testing.T) {
	t.Parallel()
	network := faultproxy.New(4)
	t.Cleanup(network.Close)
	nodes := startRelayingNodes(t, network, 4)
	waitForDelivery(t, nodes, 0, 3)
	waitForRelayConnections := func(expected int) {
		require.Eventually(t, func() bool { return nodes[2].countRelayConnections(0) == expected }, testTimeout, 10*time.Millisecond)
	}
	network.SetPartition([][]int{{0, 1}, {3}})
	waitForRelayConnections(2)
	waitForDelivery(t, nodes, 0, 3)
	waitForDelivery(t, nodes, 3, 1)
	network.SetPartition(nil)
	waitForRelayConnections(1)
	waitForDelivery(t, nodes, 0, 3)
}

func TestRelayServesOnlyReplicasAndReachesOnlyReplicas(t *testing.T) {
	t.Parallel()
	network := faultproxy.New(4)
	t.Cleanup(network.Close)
	member := startRelayingNodes(t, network, 4)[0].relay
	readHeartbeat := func(caller *Relay, target int) error {
		connection, err := caller.dialRelay(t.Context(), member.links.Get(1), target)
		if err != nil {
			return err
		}
		defer connection.Close()
		_, err = io.ReadFull(connection, make([]byte, 8))
		return err
	}
	require.NoError(t, readHeartbeat(member, 1))
	require.ErrorIs(t, readHeartbeat(member, 200), io.EOF)
	require.Error(t, readHeartbeat(NewRelay(0, simkeys.DeriveReplicaKey(50), nil), 1))
}

// Nodes 0 and 1 are cut from node 3, so node 0 has a probe and a tunnel at node 2.
func TestExcludedReplicaTakesNoPartInATunnel(t *testing.T) {
	t.Parallel()
	network := faultproxy.New(4)
	t.Cleanup(network.Close)
	nodes := startRelayingNodes(t, network, 4)
	network.SetPartition([][]int{{0, 1}, {3}})
	for role, test := range map[string]struct{ observer, excluded int }{"caller": {2, 0}, "target": {2, 3}, "intermediate node": {0, 2}} {
		waitForDelivery(t, nodes, 0, 3)
		nodes[test.observer].relay.SetExcluded(1 << test.excluded)
		require.Eventually(t, func() bool { return nodes[2].countRelayConnections(0) == 1 }, testTimeout, 10*time.Millisecond, role)
		nodes[test.observer].relay.SetExcluded(0)
	}
}

func TestTunnelsOfOnePairShareAByteRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay := NewRelay(0, simkeys.DeriveReplicaKey(0), nil)
		measureTransfer := func(target, byteCount int) time.Duration {
			start, meter := time.Now(), tunnelMeter{relay, &Link{Peer: 1, Context: t.Context()}, &Link{Peer: target}}
			for chunk := make([]byte, 32<<10); byteCount > 0; byteCount -= len(chunk) {
				_, err := meter.Write(chunk)
				require.NoError(t, err)
			}
			return time.Since(start)
		}
		require.Zero(t, measureTransfer(2, tunnelBytesPerSecond))
		require.Equal(t, 2*time.Second, measureTransfer(2, 2*tunnelBytesPerSecond))
		require.Zero(t, measureTransfer(3, tunnelBytesPerSecond))
	})
}
