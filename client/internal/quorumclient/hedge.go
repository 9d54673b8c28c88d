package quorumclient

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// HedgeDelay is how long one node may take before it is overdue, and the next node is asked as well.
	HedgeDelay = 250 * time.Millisecond
	// If f+1 nodes were overdue within congestionMemory, an honest one was. The cause is then congestion, to
	// which every further reply would add, so the next node is asked only after CongestedHedgeDelay.
	congestionMemory = 10 * time.Second
	// CongestedHedgeDelay replaces HedgeDelay during congestion.
	CongestedHedgeDelay = 1500 * time.Millisecond
)

// HedgedCall gets from any one node a reply that the client can verify by itself.
type HedgedCall[Reply any] struct {
	Ranking *Ranking
	// IsSpread chooses each node at random among the best f+1, for calls that come in large numbers.
	IsSpread bool
	// spreadCount, unless it is 0, replaces f+1 for IsSpread.
	spreadCount int
	// Call asks one node and verifies its reply.
	Call func(ctx context.Context, n *Node) (Reply, error)
	// isOverdue, if set, must also hold before a node that has taken HedgeDelay is demoted.
	isOverdue func() bool
	// FinalCount, unless it is 0, ends the call once that many nodes have answered with FinalCode. The
	// call then returns the last of those errors.
	FinalCode  codes.Code
	FinalCount int
	// BroadcastDelay, unless it is 0, is the time after which all remaining nodes are asked at once.
	BroadcastDelay time.Duration
}

// CallNodes asks the best node, and adds the next one whenever the last has failed or is overdue. It
// returns the first verified reply, and keeps retrying until ctx ends or a quorum has answered with codes.DataLoss.
// The error is then ErrEvidenceLost if f+1 of those nodes have found the loss recorded in every bucket.
func (h HedgedCall[Reply]) CallNodes(ctx context.Context, c *Committee) (Reply, error) {
	type outcome struct {
		node  *Node
		reply Reply
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		outcomes           = make(chan outcome)
		tried, outstanding replicaset.Set
		final, lacking     replicaset.Set
		lost               replicaset.Set
		newest             *Node
		newestStart        time.Time
		isNewestOverdue    bool
		noReply            Reply
	)
	choiceCount := 1
	if h.IsSpread {
		choiceCount = cmp.Or(h.spreadCount, c.GetVoters().WeakQuorumSize)
	}
	askNextNode := func() {
		newestStart, isNewestOverdue = time.Now(), false
		if newest = h.Ranking.ChooseNode(tried, choiceCount); newest == nil {
			// The next pass over the nodes starts after HedgeDelay.
			tried = outstanding
			return
		}
		tried.Add(newest.Index)
		outstanding.Add(newest.Index)
		go func(n *Node) {
			reply, err := h.Call(ctx, n)
			select {
			case outcomes <- outcome{n, reply, err}:
			case <-ctx.Done():
			}
		}(newest)
	}
	ticker := time.NewTicker(2 * PollInterval)
	defer ticker.Stop()
	var broadcast <-chan time.Time
	if h.BroadcastDelay > 0 {
		broadcast = time.After(h.BroadcastDelay)
	}
	for askNextNode(); ; {
		select {
		case <-broadcast:
			// Slow replies of f+1 nodes show congestion, which silent nodes alone do not cause.
			for newest != nil && h.Ranking.countSlowNodes() < c.GetVoters().WeakQuorumSize {
				askNextNode()
			}
		case finished := <-outcomes:
			if finished.err == nil {
				for replica := range final.All() {
					h.Ranking.DemoteNode(c.nodes[replica])
				}
				return finished.reply, nil
			}
			if ctx.Err() != nil {
				continue
			}
			if status.Code(finished.err) == codes.DataLoss {
				if lacking.Add(finished.node.Index); status.Convert(finished.err).Message() == wire.EvidenceLostMessage {
					lost.Add(finished.node.Index)
				}
				if lacking.Count() >= c.GetVoters().Quorum && lost.Count() >= c.GetVoters().WeakQuorumSize {
					return noReply, ErrEvidenceLost
				}
				if lacking.Count() >= c.GetVoters().Quorum {
					return noReply, NewUnavailableError(fmt.Errorf("%d nodes lack the data; replica %d reports %.500q",
						lacking.Count(), finished.node.Index, status.Convert(finished.err).Message()))
				}
			}
			// An honest node gives the final answer too, so it lowers a rank only if a reply disproves it.
			if h.FinalCount > 0 && status.Code(finished.err) == h.FinalCode {
				if final.Add(finished.node.Index); final.Count() >= h.FinalCount {
					return noReply, finished.err
				}
			} else {
				c.Runtime.Logger.Debug("node call failed", "committee", c.Index, "replica", finished.node.Index, "error", finished.err)
				h.Ranking.DemoteNode(finished.node)
			}
			outstanding.Remove(finished.node.Index)
			if finished.node == newest {
				askNextNode()
			}
			// A final answer needs FinalCount nodes, which one after another would take as many round trips.
			for final != 0 && newest != nil && (final|outstanding).Count() < h.FinalCount {
				askNextNode()
			}
			// So does a loss. Faulty nodes alone can make the client ask only f+1 nodes at once.
			confirmationCount := c.GetVoters().WeakQuorumSize
			if lost.Count() >= confirmationCount {
				confirmationCount = c.GetVoters().Quorum
			}
			for lost != 0 && newest != nil && (lacking|outstanding).Count() < confirmationCount {
				askNextNode()
			}
		case <-ticker.C:
			switch {
			case time.Since(newestStart) < HedgeDelay:
			case newest == nil:
				askNextNode()
			case h.isOverdue == nil || h.isOverdue():
				if !isNewestOverdue {
					h.Ranking.recordOverdue(newest)
					isNewestOverdue = true
				}
				if h.Ranking.countOverdueNodes() < c.GetVoters().WeakQuorumSize || time.Since(newestStart) >= CongestedHedgeDelay {
					askNextNode()
				}
			}
		case <-ctx.Done():
			return noReply, c.ExplainFailure(GetContextError(ctx))
		case <-c.Runtime.Lifetime.Done():
			return noReply, NewUnavailableError(context.Cause(c.Runtime.Lifetime))
		}
	}
}
