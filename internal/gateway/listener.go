package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"syscall"
)

// loadTLSConfig returns nil if neither file is given.
func loadTLSConfig(certificateFile, keyFile string) (*tls.Config, error) {
	if certificateFile == "" && keyFile == "" {
		return nil, nil
	}
	if certificateFile == "" || keyFile == "" {
		return nil, errors.New("TLS requires both a certificate file and a key file")
	}
	certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load TLS certificate %s with key %s: %w", certificateFile, keyFile, err)
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}, nil
}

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
