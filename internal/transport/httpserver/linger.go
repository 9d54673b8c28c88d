package httpserver

import (
	"container/list"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A closed connection discards input for at most lingerTimeout and maxLingerBytes.
const (
	lingerTimeout  = 30 * time.Second
	maxLingerBytes = 256 << 20
)

// lingeringListener accepts TCP connections that close in stages, as RFC 9112, section 9.6 advises.
type lingeringListener struct {
	net.Listener
	timeout  time.Duration
	maxBytes int64
	// A connection beyond maxOpenCount, unless that is 0, replaces an idle one or is closed at once.
	// In the backlog, its request could run after its caller has left.
	maxOpenCount int64
	openCount    atomic.Int64
	idle         idleConnections
}

func (l *lingeringListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.maxOpenCount == 0 || l.openCount.Load() < l.maxOpenCount || l.idle.closeOldest() {
			l.openCount.Add(1)
			return &lingeringConnection{TCPConn: connection.(*net.TCPConn), listener: l}, nil
		}
		_ = connection.Close() // Nothing was written.
	}
}

type lingeringConnection struct {
	*net.TCPConn
	listener  *lingeringListener
	closeOnce sync.Once
	// idleElement is nil unless the connection is in listener.idle, whose mutex guards it.
	idleElement *list.Element
}

// Close closes the write side and returns. The socket is released in the background.
func (c *lingeringConnection) Close() (err error) {
	c.closeOnce.Do(func() {
		err = c.CloseWrite()
		go c.discardInput()
	})
	return err
}

// discardInput releases the socket when the client has closed its side or a limit is reached.
func (c *lingeringConnection) discardInput() {
	defer c.listener.openCount.Add(-1)
	defer c.TCPConn.Close()
	// A read deadline would not be a bound, because a handler that is still running can reset it.
	defer time.AfterFunc(c.listener.timeout, func() { _ = c.TCPConn.Close() }).Stop()
	_ = c.SetReadDeadline(time.Time{})
	_, _ = io.CopyN(io.Discard, c.TCPConn, c.listener.maxBytes)
}
