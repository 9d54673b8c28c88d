package model

import "net/http"

// SetTransport replaces the network of a model that OpenReloadable returned.
func SetTransport(source Model, transport http.RoundTripper) {
	source.(*reloadable).client.Transport = transport
}
