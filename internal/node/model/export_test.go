package model

import "net/http"

// SetTransport replaces the network of a model that OpenReloadable returned. No request may be in flight.
func SetTransport(source Model, transport http.RoundTripper) {
	source.(*reloadable).client.Transport = transport
}

// GetTransport returns the transport that OpenReloadable configured.
func GetTransport(source Model) *http.Transport {
	return source.(*reloadable).client.Transport.(*dialPacer).Transport
}
