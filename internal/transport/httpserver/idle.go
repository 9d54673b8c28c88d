package httpserver

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// idleConnections lists the connections that are between requests, oldest first.
// A full listener closes them, so that one client's pool does not shut out the other clients.
type idleConnections struct {
	mutex sync.Mutex
	order list.List
}

// trackIdleState is the ConnState of a server on a lingeringListener.
func trackIdleState(connection net.Conn, state http.ConnState) {
	if encrypted, isEncrypted := connection.(interface{ NetConn() net.Conn }); isEncrypted {
		connection = encrypted.NetConn()
	}
	tracked := connection.(*lingeringConnection)
	idle := &tracked.listener.idle
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if tracked.idleElement != nil {
		idle.order.Remove(tracked.idleElement)
		tracked.idleElement = nil
	}
	if state == http.StateIdle {
		tracked.idleElement = idle.order.PushBack(tracked)
	}
}

// closeOldest releases the socket of one idle connection, and reports whether there was one.
func (c *idleConnections) closeOldest() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.order.Len() == 0 {
		return false
	}
	oldest := c.order.Remove(c.order.Front()).(*lingeringConnection)
	oldest.idleElement = nil
	_ = oldest.TCPConn.Close() // The kernel still sends the last response.
	return true
}
