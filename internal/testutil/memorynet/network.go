// Package memorynet provides listeners and connections without sockets. A goroutine that waits for
// one is durably blocked, so a test can run servers and clients on the virtual clock of testing/synctest.
package memorynet

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"google.golang.org/grpc/test/bufconn"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/bench/faultproxy"
)

const (
	// bufferBytes is the capacity of each direction of a connection.
	bufferBytes   = 32 << 10
	addressFormat = "node%d.test:1"
)

// Network maps addresses to listeners. It is safe for concurrent use.
type Network struct {
	// Faults applies to the connections of NewFaultyDialer.
	Faults    *faultproxy.Network
	listeners sync.Map
}

// New returns a network that is closed at the end of the test.
func New(t testing.TB) *Network {
	network := &Network{Faults: faultproxy.New(cluster.MaxReplicaCount)}
	t.Cleanup(network.Faults.Close)
	return network
}

// GetAddress returns the address of the node with index.
func GetAddress(index int) string { return fmt.Sprintf(addressFormat, index) }

// Listen returns the listener that receives all further connections to address.
func (n *Network) Listen(address string) net.Listener {
	listener := bufconn.Listen(bufferBytes)
	n.listeners.Store(address, listener)
	return listener
}

// Dial connects to address. It fails at once if the listener is absent or closed.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	listener, exists := n.listeners.Load(address)
	if !exists {
		return nil, fmt.Errorf("address %s has no listener", address)
	}
	return listener.(*bufconn.Listener).DialContext(ctx)
}

// NewFaultyDialer returns the dial function of node source, for the addresses of GetAddress.
func (n *Network) NewFaultyDialer(source int) func(context.Context, string) (net.Conn, error) {
	return func(_ context.Context, address string) (net.Conn, error) {
		var target int
		if _, err := fmt.Sscanf(address, addressFormat, &target); err != nil {
			return nil, fmt.Errorf("parse address %s: %w", address, err)
		}
		return n.Faults.Connect(source, target, func(ctx context.Context) (net.Conn, error) { return n.Dial(ctx, address) }), nil
	}
}
