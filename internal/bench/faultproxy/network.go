// Package faultproxy relays TCP connections between nodes and injects partitions, delay and
// bandwidth limits. It never reads the relayed bytes, so TLS stays end to end.
package faultproxy

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Conditions apply to all traffic between nodes. The zero value is an unimpaired network.
type Conditions struct {
	// Delay is one way. Each chunk is delayed by up to Jitter more, and order is preserved.
	Delay, Jitter time.Duration
	// NodeMbitPerSecond limits what each node sends, and what it receives. Zero is unlimited.
	NodeMbitPerSecond float64
}

// Network has one listener for each ordered pair of nodes, which identifies both ends of a
// connection. It is safe for concurrent use.
type Network struct {
	ctx             context.Context
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	egress, ingress []*rate.Limiter

	mutex      sync.Mutex
	conditions Conditions
	sides      [][]int
	// partitionChanged is closed and replaced when sides changes.
	partitionChanged chan struct{}
}

// New returns an unimpaired network without routes.
func New(nodeCount int) *Network {
	network := &Network{partitionChanged: make(chan struct{})}
	network.ctx, network.cancel = context.WithCancel(context.Background())
	for range nodeCount {
		network.egress = append(network.egress, rate.NewLimiter(rate.Inf, chunkBytes))
		network.ingress = append(network.ingress, rate.NewLimiter(rate.Inf, chunkBytes))
	}
	return network
}

// AddRoute returns the address that node source dials to reach node target at targetAddress.
func (n *Network) AddRoute(source, target int, targetAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	dialTarget := func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	}
	n.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.relayConnection(connection, source, target, dialTarget) })
		}
	})
	return listener.Addr().String(), nil
}

// Connect returns an in-memory connection of node source to node target, which dialTarget reaches.
func (n *Network) Connect(source, target int, dialTarget func(context.Context) (net.Conn, error)) net.Conn {
	connection, proxyEnd := net.Pipe()
	go n.relayConnection(proxyEnd, source, target, dialTarget)
	return connection
}

// SetConditions replaces the delay and the bandwidth limit.
func (n *Network) SetConditions(conditions Conditions) {
	limit := rate.Inf
	if conditions.NodeMbitPerSecond > 0 {
		limit = rate.Limit(conditions.NodeMbitPerSecond * 1e6 / 8)
	}
	for _, limiter := range slices.Concat(n.egress, n.ingress) {
		limiter.SetLimit(limit)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.conditions = conditions
}

// SetPartition blocks traffic between nodes on different sides. A node on no side reaches all
// nodes, so nil heals the network. As on a real network, a blocked connection is silent and is
// not reset, and its bytes arrive after the heal unless an end has closed it.
func (n *Network) SetPartition(sides [][]int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sides = sides
	close(n.partitionChanged)
	n.partitionChanged = make(chan struct{})
}

// Close ends all listeners and connections.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

func (n *Network) drawDelay() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.conditions.Delay + rand.N(n.conditions.Jitter+1)
}

func (n *Network) waitUntilReachable(ctx context.Context, source, target int) error {
	for {
		n.mutex.Lock()
		sourceSide, targetSide, changed := n.findSideLocked(source), n.findSideLocked(target), n.partitionChanged
		n.mutex.Unlock()
		if sourceSide == targetSide || sourceSide < 0 || targetSide < 0 {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *Network) findSideLocked(node int) int {
	return slices.IndexFunc(n.sides, func(side []int) bool { return slices.Contains(side, node) })
}
