package quorumclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// batchHedgeDelay replaces HedgeDelay for a batch, which an honest node needs longer to serve. Once f+1 nodes were overdue, it
// doubles with each outstanding call, because congestion delays all of them.
const batchHedgeDelay = 2 * time.Second

// BatchCall gets Count replies that the client can verify by itself. Each may come from another node.
type BatchCall[Reply any] struct {
	Ranking *Ranking
	// IsSpread chooses each node at random among all but the f slowest, because the load on a node matters more than a round trip.
	IsSpread bool
	// FinalCount is the number of nodes that must lack a reply before it counts as absent.
	Count, FinalCount int
	// Call returns the verified replies to a prefix of positions, with nil for each that the node lacks.
	Call func(ctx context.Context, n *Node, positions []int) ([]*Reply, error)
}

// CallNodes returns nil for each absent reply. With an error, it returns the replies so far.
func (b BatchCall[Reply]) CallNodes(ctx context.Context, c *Committee) ([]*Reply, error) {
	received := make([]atomic.Pointer[Reply], b.Count)
	listMissing := func(first int) (positions []int) {
		for position := first; position < b.Count; position++ {
			if received[position].Load() == nil {
				positions = append(positions, position)
			}
		}
		return positions
	}
	var lastCallTime atomic.Pointer[time.Time]
	var outstandingCount atomic.Int32
	lastCallTime.Store(new(time.Now()))
	_, err := HedgedCall[struct{}]{
		Ranking: b.Ranking, IsSpread: b.IsSpread, spreadCount: c.GetVoters().Quorum, FinalCode: codes.NotFound, FinalCount: b.FinalCount,
		isOverdue: func() bool {
			hedgeDelay := batchHedgeDelay
			if b.Ranking.countOverdueNodes() >= c.GetVoters().WeakQuorumSize {
				hedgeDelay <<= min(max(outstandingCount.Load()-1, 0), 4)
			}
			return time.Since(*lastCallTime.Load()) >= hedgeDelay
		},
		Call: func(ctx context.Context, n *Node) (none struct{}, err error) {
			start := time.Now()
			lastCallTime.Store(&start)
			outstandingCount.Add(1)
			defer outstandingCount.Add(-1)
			for positions := listMissing(0); len(positions) > 0; {
				replies, err := b.Call(ctx, n, positions)
				if err != nil {
					return none, err
				}
				if len(replies) == 0 {
					return none, n.ReportInvalidReply(errors.New("the batch is empty"))
				}
				for offset, reply := range replies {
					received[positions[offset]].CompareAndSwap(nil, reply)
				}
				positions = listMissing(positions[len(replies)-1] + 1)
			}
			if len(listMissing(0)) > 0 {
				return none, status.Error(codes.NotFound, "the node lacks a part of the batch")
			}
			b.Ranking.RecordLatency(n, time.Since(start))
			return none, nil
		},
	}.CallNodes(ctx, c)
	replies := make([]*Reply, b.Count)
	for position := range replies {
		replies[position] = received[position].Load()
	}
	if status.Code(err) == codes.NotFound {
		err = nil
	}
	return replies, err
}
