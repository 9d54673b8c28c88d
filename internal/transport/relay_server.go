package transport

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// maxRelayConnections bounds the relay connections of one caller. For each target it allows a
// tunnel for the mesh and one for the shards, and a predecessor of each that has not timed out.
const maxRelayConnections = 4 * cluster.MaxReplicaCount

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
			r.serveTunnel(caller.Context, connection, targetLink.address)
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

func (r *Relay) serveTunnel(ctx context.Context, caller net.Conn, targetAddress string) {
	target, err := dialWithSilenceTimeout(ctx, targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	go func() {
		defer target.Close()
		r.forwardBytes(target, caller)
	}()
	r.forwardBytes(caller, target)
}

// forwardBytes returns at the first error, which both ends of the tunnel see as a closed connection.
func (r *Relay) forwardBytes(destination io.Writer, source io.Reader) {
	if r.SentBytes != nil {
		source = io.TeeReader(source, byteCounter{r.SentBytes})
	}
	_, _ = io.Copy(destination, source)
}

type byteCounter struct{ counter prometheus.Counter }

func (c byteCounter) Write(data []byte) (int, error) {
	c.counter.Add(float64(len(data)))
	return len(data), nil
}
