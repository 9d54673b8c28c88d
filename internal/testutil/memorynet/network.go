// Package memorynet provides listeners and connections without sockets. A goroutine that waits for
// one is durably blocked, so a test can run servers and clients on the virtual clock of testing/synctest.
package memorynet

import (
	"context"
	"fmt"
	"net"
	"sync"

	"google.golang.org/grpc/test/bufconn"
)

// bufferBytes is the capacity of each direction of a connection.
const bufferBytes = 32 << 10

// Network maps addresses to listeners. It is safe for concurrent use, and its zero value is ready.
type Network struct{ listeners sync.Map }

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
