package model

import (
	"crypto/tls"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
)

// connectionPool is an http.RoundTripper whose HTTP/2 connections can be excluded from reuse while they have requests in flight.
type connectionPool struct {
	transport atomic.Pointer[http.Transport]
	// usesHTTP2 is set if a request has had such a connection since the last CloseIdleConnections.
	usesHTTP2 atomic.Bool
}

func newConnectionPool(transport *http.Transport) *connectionPool {
	pool := &connectionPool{}
	pool.transport.Store(transport)
	return pool
}

func (p *connectionPool) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := httptrace.WithClientTrace(request.Context(), &httptrace.ClientTrace{GotConn: p.recordProtocol})
	return p.transport.Load().RoundTrip(request.WithContext(ctx))
}

func (p *connectionPool) recordProtocol(info httptrace.GotConnInfo) {
	if connection, isTLS := info.Conn.(*tls.Conn); isTLS && connection.ConnectionState().NegotiatedProtocol == "h2" {
		p.usesHTTP2.Store(true)
	}
}

// CloseIdleConnections makes the next request open a connection. A lost request keeps an HTTP/2 connection from being idle, so that
// takes a new transport. The requests of the old one continue, and its connections then close after IdleConnTimeout.
// HTTP/1.1 keeps its transport, whose MaxConnsPerHost bounds the descriptors.
func (p *connectionPool) CloseIdleConnections() {
	previous := p.transport.Load()
	if p.usesHTTP2.Swap(false) {
		p.transport.Store(previous.Clone())
	}
	previous.CloseIdleConnections()
}
