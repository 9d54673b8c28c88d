package model

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

const (
	// dialInterval allows 5,000 further calls in flight per second at 100 streams per connection.
	dialInterval = 20 * time.Millisecond
	// maxDialDelay bounds the wait at a server that allows few streams, or that has become unreachable.
	maxDialDelay = 2 * time.Second
)

var errDialUnnecessary = errors.New("the request no longer waits for a connection")

// dialPacer spaces the dials to an HTTP/2 server. While all connections are full, net/http dials once for each
// request, and then closes all new connections but one. The handshakes delay each other, which causes more dials.
type dialPacer struct {
	*http.Transport
	dial func(ctx context.Context, network, address string) (net.Conn, error)
	// isMultiplexed is true from a response over HTTP/2 until another response or a failed dial.
	isMultiplexed atomic.Bool
	// recentDial holds an element for dialInterval after a dial starts.
	recentDial chan struct{}
}

// connectionWait is the latest wait of a request for a connection. net/http waits again if a server refuses a stream.
type connectionWait struct {
	context.Context
	end context.CancelFunc
}

type connectionWaitKey struct{}

// newDialPacer replaces the DialContext of transport.
func newDialPacer(transport *http.Transport) *dialPacer {
	pacer := &dialPacer{Transport: transport, dial: transport.DialContext, recentDial: make(chan struct{}, 1)}
	transport.DialContext = pacer.dialIfNecessary
	return pacer
}

func (p *dialPacer) RoundTrip(request *http.Request) (*http.Response, error) {
	request, refuseLateRedirect := refuseLateRepeat(request)
	var wait atomic.Pointer[connectionWait]
	endWait := func() {
		if current := wait.Load(); current != nil {
			current.end()
		}
	}
	defer endWait()
	trace := &httptrace.ClientTrace{
		GetConn: func(string) {
			endWait()
			ctx, end := context.WithCancel(context.Background())
			wait.Store(&connectionWait{ctx, end})
		},
		GotConn: func(httptrace.GotConnInfo) { endWait() },
	}
	ctx := httptrace.WithClientTrace(context.WithValue(request.Context(), connectionWaitKey{}, &wait), trace)
	response, err := p.Transport.RoundTrip(request.WithContext(ctx))
	if err == nil {
		p.isMultiplexed.Store(response.ProtoMajor == 2)
		refuseLateRedirect(response)
	}
	return response, err
}

// dialIfNecessary gets the values of the request's context, but not its cancellation. No request receives errDialUnnecessary.
func (p *dialPacer) dialIfNecessary(ctx context.Context, network, address string) (net.Conn, error) {
	if wait, hasWait := ctx.Value(connectionWaitKey{}).(*atomic.Pointer[connectionWait]); hasWait && p.isMultiplexed.Load() {
		select {
		case <-wait.Load().Done():
			return nil, errDialUnnecessary
		case p.recentDial <- struct{}{}:
			time.AfterFunc(dialInterval, func() { <-p.recentDial })
		case <-time.After(maxDialDelay):
		}
	}
	connection, err := p.dial(ctx, network, address)
	if err != nil {
		p.isMultiplexed.Store(false)
	}
	return connection, err
}
