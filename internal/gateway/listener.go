package gateway

import (
	"errors"
	"fmt"
	"net"
	"syscall"
)

func openListener(address string, hasTLS bool) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: %w", address, err)
	}
	if !hasTLS && !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("listen address %q is not a loopback address, and plain HTTP would expose the token and the claims; give a TLS certificate and key", address)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("port %d is already in use on listen address %s; stop the process that holds it or choose another address: %w", resolved.Port, address, syscall.EADDRINUSE)
	}
	if err != nil {
		return nil, err
	}
	return listener, nil
}
