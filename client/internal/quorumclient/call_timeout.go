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
	return err
}

// getReadCallTimeout exceeds CallTimeout only while more than f nodes are slow, so that no quorum answers within it.
func (c *Committee) getReadCallTimeout() time.Duration {
	if c.HoldsForWeakQuorum(func(n *Node) bool { return n.wasLastCallSlow.Load() }) {
		return DefaultReadTimeout
	}
	return CallTimeout
}
