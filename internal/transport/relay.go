package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

// A relay connection is a TLS connection to a node's ordinary port with the server name
// relayServerName. The caller first sends one byte, a replica index:
//
//   - If it is the server's own index, the connection is a probe. Every HeartbeatInterval, the
//     server sends the replicaset.Set of the peers that it reaches directly, as 8 big-endian bytes.
//   - Otherwise the connection is a tunnel. The server connects to that replica and copies the bytes
//     in both directions. They are another TLS session, which the server cannot read or change.
//
// A tunnel is not a gRPC stream, because each stream would let the caller fill a buffer of
// MaxMessageBytes.
const (
	relayServerName = "relay"
	// probeRetryInterval bounds how long a tunnel outlasts the failure of the direct path.
	probeRetryInterval = 500 * time.Millisecond
)

// Relay connects two nodes that cannot reach each other through a third node that reaches both.
// A tunnel exists only while the direct path fails, so on a working network no traffic depends on
// a third node, which may be Byzantine. It is safe for concurrent use.
type Relay struct {
	// SentBytes counts the bytes that the node forwards for others, and ReportTunnel is called once for
	// each failure of a direct path that leads to a tunnel. Both are optional; set them before use.
	SentBytes    prometheus.Counter
	ReportTunnel func(peer, firstHop int)

	self        int
	key         ed25519.PrivateKey
	links       *Links
	connections *quota

	mutex  sync.Mutex
	routes [cluster.MaxReplicaCount]route
	// excluded replicas are neither given tunnels nor used as intermediate nodes.
	excluded replicaset.Set
	// tunnelBudgets holds a token bucket for each caller and target.
	tunnelBudgets map[[2]int]*rate.Limiter
}

// route is what the probe of one peer has found.
type route struct {
	hasDirectPathFailed bool
	// ctx ends when hasDirectPathFailed changes, or one of firstHops is excluded.
	ctx    context.Context
	cancel context.CancelFunc
	// neighbors are the replicas to which the peer offers tunnels.
	neighbors replicaset.Set
	// tunnelCount is the number of tunnels that were dialed to the peer since ctx began, and firstHops
	// holds their intermediate nodes.
	tunnelCount int
	firstHops   replicaset.Set
	// heartbeatCount is the number of heartbeats on the current probe connection.
	heartbeatCount int
}

// NewRelay returns a relay that connects at the first call of SetMembership. The addresses
// override those of the membership.
func NewRelay(self int, key ed25519.PrivateKey, addresses map[int]string) *Relay {
	relay := &Relay{self: self, key: key, connections: newQuota(func(ed25519.PublicKey) bool { return true }, maxRelayConnections, 0)}
	relay.tunnelBudgets = map[[2]int]*rate.Limiter{}
	relay.links = NewLinks(LinksConfig{Self: self, Key: key, Addresses: addresses, Run: relay.runProbe})
	for peer := range relay.routes {
		relay.routes[peer] = newRoute(false)
	}
	return relay
}

func newRoute(hasDirectPathFailed bool) route {
	ctx, cancel := context.WithCancel(context.Background())
	return route{hasDirectPathFailed: hasDirectPathFailed, ctx: ctx, cancel: cancel}
}

// SetMembership follows changes of keys and addresses. It does not block.
func (r *Relay) SetMembership(membership *cluster.Membership) { r.links.SetMembership(membership) }

// SetExcluded follows the exclusions of the ledger. It does not block.
func (r *Relay) SetExcluded(excluded replicaset.Set) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.excluded = excluded
	for peer := range r.routes {
		if current := &r.routes[peer]; current.firstHops&excluded != 0 {
			current.cancel()
			*current = newRoute(true)
		}
	}
}

// Close ends the probes and the tunnels that pass through this node.
func (r *Relay) Close() { r.links.Close() }

func (r *Relay) runProbe(link *Link) {
	for link.Context.Err() == nil {
		if connection, err := r.dialRelay(link.Context, link, link.Peer); err == nil {
			stop := context.AfterFunc(link.Context, func() { connection.Close() })
			for neighbors := replicaset.Set(0); binary.Read(connection, binary.BigEndian, &neighbors) == nil; {
				r.recordProbe(link.Peer, false, neighbors)
			}
			stop()
			connection.Close()
		}
		r.recordProbe(link.Peer, true, 0)
		delay.Sleep(link.Context, probeRetryInterval)
	}
}

func (r *Relay) recordProbe(peer int, hasFailed bool, neighbors replicaset.Set) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := &r.routes[peer]
	if current.hasDirectPathFailed != hasFailed {
		current.cancel()
		*current = newRoute(hasFailed)
	}
	if !hasFailed {
		current.neighbors = neighbors
		current.heartbeatCount++
	}
}

// listNeighbors omits a peer until its third heartbeat. By then the other nodes have also
// reconnected to a restarted peer, and do not open a tunnel only to close it again.
func (r *Relay) listNeighbors() (neighbors replicaset.Set) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for peer := range r.routes {
		neighbors.SetMember(peer, r.routes[peer].heartbeatCount >= 3 && !r.excluded.Contains(peer))
	}
	return neighbors
}

// selectFirstHop returns the peer to connect to in order to reach target, which is normally target
// itself, and a context that ends when the direct path fails or recovers.
func (r *Relay) selectFirstHop(target int) (int, context.Context) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := &r.routes[target]
	var candidates []int
	for peer := range r.routes {
		if current.hasDirectPathFailed && r.routes[peer].neighbors.Contains(target) && !r.excluded.Contains(peer) {
			candidates = append(candidates, peer)
		}
	}
	if len(candidates) == 0 {
		return target, current.ctx
	}
	// The indexes spread the tunnels evenly, and the count replaces a candidate whose tunnel failed.
	current.tunnelCount++
	firstHop := candidates[(r.self+target+current.tunnelCount)%len(candidates)]
	current.firstHops.Add(firstHop)
	if current.tunnelCount == 1 && r.ReportTunnel != nil {
		r.ReportTunnel(target, firstHop)
	}
	return firstHop, current.ctx
}

// dialPeer is the gRPC dialer of the link to target. gRPC cancels ctx after its handshake.
func (r *Relay) dialPeer(ctx context.Context, target int, address string) (net.Conn, error) {
	firstHop, routeContext := r.selectFirstHop(target)
	dialContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(routeContext, cancel)()
	if firstHop != target {
		tunnel, err := r.dialRelay(dialContext, r.links.Get(firstHop), target)
		if err != nil {
			return nil, fmt.Errorf("connect through replica %d: %w", firstHop, err)
		}
		stop := context.AfterFunc(routeContext, func() { tunnel.NetConn().Close() })
		return countedConnection{tunnel, func() { stop() }}, nil
	}
	connection, err := dialWithSilenceTimeout(dialContext, address)
	if err != nil {
		return nil, err
	}
	// A failed probe ends a pending handshake, which would delay the tunnel by silenceTimeout.
	stop := context.AfterFunc(routeContext, func() { connection.Close() })
	context.AfterFunc(ctx, func() { stop() })
	return connection, nil
}

// dialRelay opens a relay connection to the peer of link, and names target on it.
func (r *Relay) dialRelay(ctx context.Context, link *Link, target int) (*tls.Conn, error) {
	config, err := newTLSConfig(r.key, func(remoteKey ed25519.PublicKey) error {
		if !remoteKey.Equal(link.key) {
			return fmt.Errorf("the server at %s does not have the key of replica %d", link.address, link.Peer)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	// gRPC's server credentials refuse a handshake that does not offer HTTP/2.
	config.ServerName, config.NextProtos = relayServerName, []string{"h2"}
	raw, err := dialWithSilenceTimeout(ctx, link.address)
	if err != nil {
		return nil, err
	}
	connection := tls.Client(raw, config)
	if err = connection.HandshakeContext(ctx); err == nil {
		_, err = connection.Write([]byte{byte(target)})
	}
	if err != nil {
		raw.Close()
		return nil, err
	}
	return connection, nil
}
