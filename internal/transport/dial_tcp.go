package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// connectInterval separates TCP connection attempts. The kernel retransmits a SYN after 1 s and next after 3 s,
// so a new attempt is sooner.
const connectInterval = 2 * time.Second

var (
	listenTCP        = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	dialTCP   Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
)

// ReplaceTCP gives the whole process a simulated network. Only a test may call it, while no node or client runs.
func ReplaceTCP(listen func(address string) (net.Listener, error), dial Dialer) {
	listenTCP, dialTCP = listen, dial
}

// Listen returns the listener of a server at address.
func Listen(address string) (net.Listener, error) { return listenTCP(address) }

func newTCPDialer() Dialer { return overlapAttempts(dialTCP) }

// overlapAttempts returns a Dialer that times out after connectInterval, so that calls to an unreachable server
// fail early. If the previous dial took that long, the timeout is maxRoundTrip.
func overlapAttempts(dial Dialer) Dialer {
	var wasSlow atomic.Bool
	return func(ctx context.Context, address string) (net.Conn, error) {
		start, timeout := time.Now(), connectInterval
		if wasSlow.Load() {
			timeout = maxRoundTrip
		}
		defer func() { wasSlow.Store(time.Since(start) >= connectInterval) }()
		return raceAttempts(ctx, dial, address, timeout)
	}
}

// raceAttempts starts an attempt in every connectInterval of timeout, and returns the first result.
func raceAttempts(ctx context.Context, dial Dialer, address string, timeout time.Duration) (connection net.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var hasResult atomic.Bool
	finished := make(chan struct{})
	for offset := time.Duration(0); offset < timeout; offset += connectInterval {
		defer time.AfterFunc(offset, func() {
			if opened, dialErr := dial(ctx, address); !hasResult.Swap(true) {
				connection, err = opened, dialErr
				close(finished)
			} else if dialErr == nil {
				opened.Close()
			}
		}).Stop()
	}
	<-finished
	return connection, err
}
