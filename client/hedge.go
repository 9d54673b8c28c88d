package client

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
)

const (
	// hedgeDelay is how long one node may take before it is overdue, and the next node is asked as well.
	hedgeDelay = 250 * time.Millisecond
	// If f+1 nodes were overdue within congestionMemory, an honest one was. The cause is then congestion, to
	// which every further reply would add, so the next node is asked only after congestedHedgeDelay.
	congestionMemory    = 10 * time.Second
	congestedHedgeDelay = 1500 * time.Millisecond
)

// hedgedCall gets from any one node a reply that the client can verify by itself.
type hedgedCall[Reply any] struct {
	ranking *ranking
	// isSpread chooses each node at random among the best f+1, for calls that come in large numbers.
	isSpread bool
	// call asks one node and verifies its reply.
	call func(ctx context.Context, n *node) (Reply, error)
	// isOverdue, if set, must also hold before a node that has taken hedgeDelay is demoted.
	isOverdue func() bool
	// finalCount, unless it is 0, ends the call once that many nodes have answered with finalCode. The
	// call then returns the last of those errors.
	finalCode  codes.Code
	finalCount int
	// broadcastDelay, unless it is 0, is the time after which all remaining nodes are asked at once.
	broadcastDelay time.Duration
}

// callNodes asks the best node, and adds the next one whenever the last has failed or is overdue. It
// returns the first verified reply, and keeps retrying until ctx ends.
func (h hedgedCall[Reply]) callNodes(ctx context.Context, c *committee) (Reply, error) {
	type outcome struct {
		node  *node
		reply Reply
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		outcomes           = make(chan outcome, len(c.nodes))
		tried, outstanding replicaset.Set
		final              replicaset.Set
		newest             *node
		newestStart        time.Time
		isNewestOverdue    bool
		noReply            Reply
	)
	choiceCount := 1
	if h.isSpread {
		choiceCount = c.weakQuorumSize
	}
	askNextNode := func() {
		newestStart, isNewestOverdue = time.Now(), false
		if newest = h.ranking.chooseNode(tried, choiceCount); newest == nil {
			// The next pass over the nodes starts after hedgeDelay.
			tried = outstanding
			return
		}
		tried.Add(newest.index)
		outstanding.Add(newest.index)
		go func(n *node) {
			reply, err := h.call(ctx, n)
			outcomes <- outcome{n, reply, err}
		}(newest)
	}
	ticker := time.NewTicker(2 * pollInterval)
	defer ticker.Stop()
	var broadcast <-chan time.Time
	if h.broadcastDelay > 0 {
		broadcast = time.After(h.broadcastDelay)
	}
	for askNextNode(); ; {
		select {
		case <-broadcast:
			// Slow replies of f+1 nodes show congestion, which silent nodes alone do not cause.
			for newest != nil && h.ranking.countSlowNodes() < c.weakQuorumSize {
				askNextNode()
			}
		case finished := <-outcomes:
			if finished.err == nil {
				for replica := range final.All() {
					h.ranking.demoteNode(c.nodes[replica])
				}
				return finished.reply, nil
			}
			if ctx.Err() != nil {
				continue
			}
			// An honest node gives the final answer too, so it lowers a rank only if a reply disproves it.
			if h.finalCount > 0 && status.Code(finished.err) == h.finalCode {
				if final.Add(finished.node.index); final.Count() >= h.finalCount {
					return noReply, finished.err
				}
			} else {
				c.runtime.Logger.Debug("node call failed", "committee", c.index, "replica", finished.node.index, "error", finished.err)
				h.ranking.demoteNode(finished.node)
			}
			outstanding.Remove(finished.node.index)
			if finished.node == newest {
				askNextNode()
			}
			// A final answer needs finalCount nodes, which one after another would take as many round trips.
			for final != 0 && newest != nil && (final|outstanding).Count() < h.finalCount {
				askNextNode()
			}
		case <-ticker.C:
			switch {
			case time.Since(newestStart) < hedgeDelay:
			case newest == nil:
				askNextNode()
			case h.isOverdue == nil || h.isOverdue():
				if !isNewestOverdue {
					h.ranking.recordOverdue(newest)
					isNewestOverdue = true
				}
				if h.ranking.countOverdueNodes() < c.weakQuorumSize || time.Since(newestStart) >= congestedHedgeDelay {
					askNextNode()
				}
			}
		case <-ctx.Done():
			return noReply, c.explainFailure(getContextError(ctx))
		case <-c.runtime.lifetime.Done():
			return noReply, newUnavailableError(context.Cause(c.runtime.lifetime))
		}
	}
}
