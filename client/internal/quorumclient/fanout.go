package quorumclient

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// BroadcastItem gives item to f+1 nodes, so to at least one honest one.
func (c *Committee) BroadcastItem(item *wire.Item) {
	var chosen replicaset.Set
	for range c.GetVoters().WeakQuorumSize {
		n := c.EntryRanking.ChooseNode(chosen, cluster.MaxReplicaCount)
		if n == nil {
			return
		}
		chosen.Add(n.Index)
		n.StartCall(CallTimeout, func(ctx context.Context) { _, _ = n.GetService().Submit(ctx, item) })
	}
}

// PollNodes calls every node, and calls it again every HedgeDelay unless its call is outstanding. It
// passes the newest reply of each node to isSufficient until that returns true. It starts again after a membership change.
func PollNodes[Reply any](ctx context.Context, c *Committee, call func(context.Context, *Node) (Reply, error), isSufficient func(*Voters, []Reply) bool) error {
	return c.repeatPerMembership(func(voters *Voters) error { return pollVoters(ctx, c, voters, call, isSufficient) })
}

// PollNodesInEpoch is PollNodes for a linearizable read. call also returns the membership epoch of its reply.
func PollNodesInEpoch[Reply any](
	ctx context.Context, c *Committee, call func(context.Context, *Node) (Reply, uint32, error), isSufficient func(*Voters, []Reply) bool,
) error {
	return c.repeatPerMembership(func(voters *Voters) error {
		return pollVoters(ctx, c, voters, func(ctx context.Context, n *Node) (Reply, error) {
			reply, membershipEpoch, err := call(ctx, n)
			return reply, cmp.Or(err, voters.CheckMembershipEpoch(membershipEpoch))
		}, isSufficient)
	})
}

func pollVoters[Reply any](
	ctx context.Context, c *Committee, voters *Voters, call func(context.Context, *Node) (Reply, error), isSufficient func(*Voters, []Reply) bool,
) error {
	type outcome struct {
		replica int
		reply   Reply
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	isOutstanding := make([]atomic.Bool, cluster.MaxReplicaCount)
	askNode := func(n *Node) {
		defer isOutstanding[n.Index].Store(false)
		if reply, err := call(ctx, n); err == nil {
			select {
			case outcomes <- outcome{n.Index, reply}:
			case <-ctx.Done():
			}
		}
	}
	askNodes := func() {
		for _, n := range voters.Nodes {
			if isOutstanding[n.Index].CompareAndSwap(false, true) {
				go askNode(n)
			}
		}
	}
	ticker := time.NewTicker(HedgeDelay)
	defer ticker.Stop()
	replies := map[int]Reply{}
	for askNodes(); ; {
		select {
		case received := <-outcomes:
			replies[received.replica] = received.reply
			if isSufficient(voters, slices.Collect(maps.Values(replies))) {
				return nil
			}
		case <-voters.replaced:
			return errVotersChanged
		case <-ticker.C:
			askNodes()
		case <-ctx.Done():
			return c.ExplainFailure(GetContextError(ctx))
		case <-c.Runtime.Lifetime.Done():
			return NewUnavailableError(context.Cause(c.Runtime.Lifetime))
		}
	}
}

// ReadAgreedReply returns a reply that f+1 nodes have given, and so at least one honest node.
func ReadAgreedReply[Reply proto.Message](ctx context.Context, c *Committee, call func(context.Context, *Node) (Reply, error)) (agreed Reply, err error) {
	err = PollNodes(ctx, c, call, func(voters *Voters, replies []Reply) bool {
		for _, agreed = range replies {
			equal := slices.DeleteFunc(slices.Clone(replies), func(other Reply) bool { return !proto.Equal(agreed, other) })
			if len(equal) >= voters.WeakQuorumSize {
				return true
			}
		}
		return false
	})
	return agreed, err
}
