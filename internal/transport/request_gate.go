package transport

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/stats"
)

const (
	maxLargeRequests  = 16
	largeRequestBytes = 64 << 10
)

// requestGate bounds the memory of a client key's calls, which are too many to allow each a
// message of MaxMessageBytes. A call takes a token before gRPC reads its request. It returns the
// token at once if the request is small, and otherwise when it ends. A stats.Handler is the only
// hook that can wait before the read.
type requestGate struct{}

type requestTicketKey struct{}

// requestTicket is the state of one call of a client.
type requestTicket struct {
	tokens   chan struct{}
	hasToken atomic.Bool
}

func (t *requestTicket) releaseToken() {
	if t.hasToken.Swap(false) {
		<-t.tokens
	}
}

func (requestGate) HandleRPC(ctx context.Context, event stats.RPCStats) {
	ticket, isClient := ctx.Value(requestTicketKey{}).(*requestTicket)
	if !isClient {
		return
	}
	switch event := event.(type) {
	case *stats.Begin:
		select {
		case ticket.tokens <- struct{}{}:
			ticket.hasToken.Store(true)
		case <-ctx.Done():
		}
	case *stats.InPayload:
		if event.Length < largeRequestBytes {
			ticket.releaseToken()
		}
	case *stats.End:
		ticket.releaseToken()
	}
}

func (requestGate) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context { return ctx }

func (requestGate) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }

func (requestGate) HandleConn(context.Context, stats.ConnStats) {}
