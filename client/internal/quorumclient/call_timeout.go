package quorumclient

import (
	"context"
	"time"

	"google.golang.org/grpc"
)

// slowCallDuration is below CallTimeout, which starts before the call does.
const slowCallDuration = CallTimeout - 250*time.Millisecond

// measureCall is an interceptor of all unary calls. An early failure says nothing about the round trip.
func (n *Node) measureCall(
	ctx context.Context, method string, request, reply any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	start := time.Now()
	err := invoke(ctx, method, request, reply, channel, options...)
	if isSlow := time.Since(start) >= slowCallDuration; isSlow || err == nil {
		n.wasLastCallSlow.Store(isSlow)
	}
	if err == nil {
		n.recordRoundTrip(time.Since(start))
	}
	return err
}

func (n *Node) recordRoundTrip(duration time.Duration) {
	for sample := max(int64(duration), 1); ; {
		if least := n.minRoundTrip.Load(); least != 0 && least <= sample || n.minRoundTrip.CompareAndSwap(least, sample) {
			return
		}
	}
}

// getSiteDelay returns the shortest call of the current connection, rounded down so that it is 0 within a site.
func (n *Node) getSiteDelay() time.Duration {
	return time.Duration(n.minRoundTrip.Load()).Truncate(2 * latencyTolerance)
}

// getReadCallTimeout exceeds CallTimeout only while more than f nodes are slow, so that no quorum answers within it.
func (c *Committee) getReadCallTimeout() time.Duration {
	if c.HoldsForWeakQuorum(func(n *Node) bool { return n.wasLastCallSlow.Load() }) {
		return DefaultReadTimeout
	}
	return CallTimeout
}
