package transport

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// maxRelayConnections bounds the relay connections of one caller. For each target it allows a
// tunnel for the mesh and one for the shards, and a predecessor of each that has not timed out.
const maxRelayConnections = 4 * cluster.MaxReplicaCount

// tunnelBytesPerSecond bounds both directions of all tunnels from one caller to one target. Each pair
// has its own budget, because a Byzantine target could use up one that its caller's other tunnels shared.
const tunnelBytesPerSecond = 4 << 20

var errTunnelExcluded = errors.New("the caller or the target of the tunnel is an excluded replica")

type relayOption struct {
	grpc.EmptyServerOption
	relay *Relay
}

// WithRelay is an option of NewServer that passes the peers' relay connections to relay.
func WithRelay(relay *Relay) grpc.ServerOption { return relayOption{relay: relay} }

// relayCredentials takes the relay connections away from gRPC after their TLS handshake.
type relayCredentials struct {
	credentials.TransportCredentials
	relay *Relay
}

// dispatchRelayConnections wraps tlsCredentials if options include WithRelay.
func dispatchRelayConnections(tlsCredentials credentials.TransportCredentials, options []grpc.ServerOption) credentials.TransportCredentials {
	for _, option := range options {
		if typed, matches := option.(relayOption); matches {
			return relayCredentials{tlsCredentials, typed.relay}
		}
	}
	return tlsCredentials
}

func (c relayCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, information, err := c.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	state := information.(credentials.TLSInfo).State
	if state.ServerName != relayServerName {
		return connection, information, nil
	}
	if err := c.relay.acceptConnection(connection, getCertificateKey(state)); err != nil {
		return nil, nil, errors.Join(err, connection.Close())
	}
	return nil, nil, credentials.ErrConnDispatched
}

// acceptConnection reads the target under gRPC's handshake deadline, and then serves connection on
// a new goroutine until it fails, the caller's key is replaced or the relay is closed.
func (r *Relay) acceptConnection(connection net.Conn, callerKey ed25519.PublicKey) error {
	caller, err := r.links.findKey(callerKey)
	if err != nil {
		return err
	}
	var target [1]byte
	if _, err := io.ReadFull(connection, target[:]); err != nil {
		return err
	}
	targetLink := r.links.Get(int(target[0]))
	if targetLink == nil && int(target[0]) != r.self {
		return fmt.Errorf("the target of the tunnel, replica %d, does not exist", target[0])
	}
	if targetLink != nil && r.findTunnelBudget(caller.Peer, targetLink.Peer) == nil {
		return errTunnelExcluded
	}
	_, release, err := r.connections.acquireUnit(callerKey)
	if err != nil {
		return fmt.Errorf("too many relay connections: %w", err)
	}
	go func() {
		defer release()
		defer connection.Close()
		defer context.AfterFunc(caller.Context, func() { connection.Close() })()
		if targetLink == nil {
			r.serveProbe(caller.Context, connection)
		} else {
			r.serveTunnel(connection, caller, targetLink)
		}
	}()
	return nil
}

func (r *Relay) serveProbe(ctx context.Context, connection net.Conn) {
	for binary.Write(connection, binary.BigEndian, r.listNeighbors()) == nil {
		if !delay.Sleep(ctx, delay.GetTimeToMultiple(HeartbeatInterval)) {
			return
		}
	}
}

// findTunnelBudget returns nil if caller or target is excluded.
func (r *Relay) findTunnelBudget(caller, target int) *rate.Limiter {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.excluded.Contains(caller) || r.excluded.Contains(target) {
		return nil
	}
	pair := [2]int{caller, target}
	if r.tunnelBudgets[pair] == nil {
		r.tunnelBudgets[pair] = rate.NewLimiter(tunnelBytesPerSecond, tunnelBytesPerSecond)
	}
	return r.tunnelBudgets[pair]
}

// serveTunnel returns at the first error, which both ends of the tunnel see as a closed connection.
func (r *Relay) serveTunnel(callerConnection net.Conn, caller, target *Link) {
	targetConnection, err := dialWithSilenceTimeout(caller.Context, target.address)
	if err != nil {
		return
	}
	defer targetConnection.Close()
	meter := tunnelMeter{r, caller, target}
	go func() {
		defer targetConnection.Close()
		_, _ = io.Copy(io.MultiWriter(meter, targetConnection), callerConnection)
	}()
	_, _ = io.Copy(io.MultiWriter(meter, callerConnection), targetConnection)
}

// tunnelMeter sees the bytes of a tunnel before they are forwarded. It delays them until the budget
// covers them, and fails once either end is excluded.
type tunnelMeter struct {
	relay          *Relay
	caller, target *Link
}

func (m tunnelMeter) Write(data []byte) (int, error) {
	budget := m.relay.findTunnelBudget(m.caller.Peer, m.target.Peer)
	if budget == nil {
		return 0, errTunnelExcluded
	}
	if m.relay.SentBytes != nil {
		m.relay.SentBytes.Add(float64(len(data)))
	}
	return len(data), budget.WaitN(m.caller.Context, len(data))
}
