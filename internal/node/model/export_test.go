package model

import (
	"net/http"
	"sync/atomic"
)

// atomicTransport can be replaced while the probes of an earlier call are in flight.
type atomicTransport struct {
	current atomic.Pointer[http.RoundTripper]
}

func (a *atomicTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return (*a.current.Load()).RoundTrip(request)
}

// SetTransport replaces the network of a model that OpenReloadable returned. Its first call must precede every request.
func SetTransport(source Model, transport http.RoundTripper) {
	client := source.(*reloadable).client
	if _, isAtomic := client.Transport.(*atomicTransport); !isAtomic {
		client.Transport = &atomicTransport{}
	}
	client.Transport.(*atomicTransport).current.Store(&transport)
}

// GetTransport returns the transport that OpenReloadable configured.
func GetTransport(source Model) *http.Transport {
	return source.(*reloadable).client.Transport.(*connectionPool).transport.Load()
}
