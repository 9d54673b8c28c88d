package transport

import (
	"net"
	"os"
	"sync/atomic"
	"time"
)

const (
	// handshakeRoundTripCount counts the round trips of TLS and of the HTTP/2 preface.
	handshakeRoundTripCount = 2
	maxAllowance            = maxRoundTrip - silenceTimeout
)

// silenceDetector fails a read after silenceTimeout plus allowance. It replaces gRPC's client keepalive, whose
// shortest interval is 10 s.
type silenceDetector struct {
	net.Conn
	// allowance is a time.Duration that the successive connections to one address share. A handshake that times out
	// raises it to maxAllowance, and one that succeeds sets it to its shortest round trip.
	allowance *atomic.Int64
	// requestTime is that of the first unanswered write of the handshake.
	requestTime    atomic.Pointer[time.Time]
	roundTripCount atomic.Int32
}

func (c *silenceDetector) isInHandshake() bool {
	return c.roundTripCount.Load() < handshakeRoundTripCount
}

func (c *silenceDetector) Write(buffer []byte) (int, error) {
	if c.isInHandshake() {
		c.requestTime.CompareAndSwap(nil, new(time.Now()))
	}
	return c.Conn.Write(buffer)
}

func (c *silenceDetector) Read(buffer []byte) (int, error) {
	allowance := time.Duration(c.allowance.Load())
	byteCount, err := c.readWithTimeout(buffer, silenceTimeout+allowance)
	switch {
	case !c.isInHandshake():
	case os.IsTimeout(err):
		c.allowance.Store(int64(maxAllowance))
	case byteCount > 0:
		if requestTime := c.requestTime.Swap(nil); requestTime != nil {
			if c.roundTripCount.Add(1) == 1 {
				allowance = maxAllowance
			}
			c.allowance.Store(int64(min(allowance, time.Since(*requestTime).Truncate(silenceStep))))
		}
	}
	return byteCount, err
}

// readWithTimeout waits in steps, and counts each step at its nominal length. A single deadline would also
// count the time in which this process is not scheduled, and would expire although data has arrived.
func (c *silenceDetector) readWithTimeout(buffer []byte, timeout time.Duration) (byteCount int, err error) {
	// The first step exceeds pingInterval, so a healthy connection causes no extra wakeup.
	for remaining, step := timeout, silenceTimeout/2; remaining > 0; remaining, step = remaining-step, silenceStep {
		if err := c.SetReadDeadline(time.Now().Add(step)); err != nil {
			return 0, err
		}
		if byteCount, err = c.Conn.Read(buffer); byteCount > 0 || !os.IsTimeout(err) {
			break
		}
		waitForRunQueue()
	}
	return byteCount, err
}
