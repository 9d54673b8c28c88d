package transport

import (
	"context"
	"net"

	"github.com/lorvane/quorate/internal/protocol/wire"
)

// tunnel is a byte stream within a session. It carries an ordinary gRPC connection, so a service
// keeps its authentication and its limits when its peer is relayed.
type tunnel struct {
	number uint64
	// pipe is the relay's end of the connection.
	pipe net.Conn
}

// newDialer returns a Dialer that follows the route to peer. A change of the route closes the
// connection, so that gRPC dials again at once and does not wait for silenceTimeout. Of the peer's addresses
// only tunnelAddress opens a tunnel, because each tunnel replaces the previous one.
func (r *Relay) newDialer(peer int, tunnelAddress string, dialDirectly Dialer) Dialer {
	return func(ctx context.Context, address string) (net.Conn, error) {
		current := r.GetRoute(peer)
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(current.Context, cancel)()
		var connection net.Conn
		var err error
		if current.IsRelayed() && address == tunnelAddress {
			connection = r.dialTunnel(current.session)
		} else if connection, err = dialDirectly(ctx, address); err != nil {
			return nil, err
		}
		stop := context.AfterFunc(current.Context, func() { connection.Close() })
		return countedConnection{connection, func() { stop() }}, nil
	}
}

// getOwnParity returns the parity of the numbers of the tunnels that this node opens in s.
func (r *Relay) getOwnParity(s *session) uint64 {
	if r.self < s.peer {
		return 0
	}
	return 1
}

func (r *Relay) dialTunnel(s *session) net.Conn {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	parity := r.getOwnParity(s)
	return r.openTunnel(s, max(s.tunnels[parity].number, parity)+2)
}

// openTunnel replaces the previous tunnel of the same side. It requires r.mutex.
func (r *Relay) openTunnel(s *session, number uint64) net.Conn {
	slot := &s.tunnels[number%2]
	if slot.pipe != nil {
		slot.pipe.Close()
		s.wakeSenders()
	}
	connection, pipe := net.Pipe()
	*slot = tunnel{number, pipe}
	go r.readFromTunnel(s, *slot)
	return connection
}

// readFromTunnel sends what gRPC writes to source, until either end closes it or s ends.
func (r *Relay) readFromTunnel(s *session, source tunnel) {
	defer source.pipe.Close()
	defer context.AfterFunc(s.ctx, func() { source.pipe.Close() })()
	buffer := make([]byte, maxChunkBytes)
	for {
		byteCount, err := source.pipe.Read(buffer)
		chunk := &wire.RelayChunk{TunnelNumber: source.number, Data: buffer[:byteCount], IsLast: err != nil}
		if !r.sendTunnelChunk(s, chunk) || err != nil {
			return
		}
	}
}

// sendTunnelChunk waits for space in the window of s. It returns false if s has ended or a newer tunnel
// has replaced that of chunk.
func (r *Relay) sendTunnelChunk(s *session, chunk *wire.RelayChunk) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for s.ctx.Err() == nil && s.tunnels[chunk.GetTunnelNumber()%2].number == chunk.GetTunnelNumber() {
		if s.hasCapacity() {
			r.sendChunk(1<<s.peer, chunk)
			return true
		}
		senderWakeup := s.senderWakeup
		r.mutex.Unlock()
		select {
		case <-senderWakeup:
		case <-s.ctx.Done():
		}
		r.mutex.Lock()
	}
	return false
}

// writeToTunnel passes chunk to gRPC. The first chunk of a tunnel of the peer opens that tunnel.
func (r *Relay) writeToTunnel(s *session, chunk *wire.RelayChunk) {
	number := chunk.GetTunnelNumber()
	var opened net.Conn
	r.mutex.Lock()
	if number%2 != r.getOwnParity(s) && number > s.tunnels[number%2].number {
		opened = r.openTunnel(s, number)
	}
	destination := s.tunnels[number%2]
	r.mutex.Unlock()
	if opened != nil {
		select {
		case r.listener.connections <- opened:
		case <-s.ctx.Done():
		}
	}
	if destination.number != number {
		return
	}
	if chunk.GetIsLast() {
		destination.pipe.Close()
	} else {
		// A write fails only if gRPC has closed the connection, which readFromTunnel reports to the peer.
		_, _ = destination.pipe.Write(chunk.GetData())
	}
}

// tunnelListener implements net.Listener.
type tunnelListener struct {
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func newTunnelListener() *tunnelListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &tunnelListener{make(chan net.Conn), ctx, cancel}
}

func (l *tunnelListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *tunnelListener) Close() error {
	l.cancel()
	return nil
}

func (*tunnelListener) Addr() net.Addr { return &net.UnixAddr{Net: "relay", Name: "relay"} }
