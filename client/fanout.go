package client

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"
)

// mapCommittees calls read for all committees concurrently, and returns the results by committee index.
func mapCommittees[Result any](c *Client, read func(*committee) (Result, error)) ([]Result, error) {
	results := make([]Result, len(c.committees))
	var group errgroup.Group
	for index, committee := range c.committees {
		group.Go(func() (err error) {
			results[index], err = read(committee)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return results, nil
}

// pollNodes calls every node, and calls it again every hedgeDelay unless its call is outstanding. It
// passes the newest reply of each node to isSufficient until that returns true.
func pollNodes[Reply any](ctx context.Context, c *committee, call func(context.Context, *node) (Reply, error), isSufficient func([]Reply) bool) error {
	type outcome struct {
		replica int
		reply   Reply
	}
	if err := c.checkAccess(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome)
	isOutstanding := make([]atomic.Bool, len(c.nodes))
	askNode := func(n *node) {
		defer isOutstanding[n.index].Store(false)
		if reply, err := call(ctx, n); err == nil {
			select {
			case outcomes <- outcome{n.index, reply}:
			case <-ctx.Done():
			}
		}
	}
	askNodes := func() {
		for _, n := range c.nodes {
			if isOutstanding[n.index].CompareAndSwap(false, true) {
				go askNode(n)
			}
		}
	}
	ticker := time.NewTicker(hedgeDelay)
	defer ticker.Stop()
	replies := map[int]Reply{}
	for askNodes(); ; {
		select {
		case received := <-outcomes:
			replies[received.replica] = received.reply
			if isSufficient(slices.Collect(maps.Values(replies))) {
				return nil
			}
		case <-ticker.C:
			askNodes()
		case <-ctx.Done():
			return c.explainFailure(getContextError(ctx))
		case <-c.runtime.lifetime.Done():
			return newUnavailableError(context.Cause(c.runtime.lifetime))
		}
	}
}

// readAgreedReply returns a reply that f+1 nodes have given, and so at least one honest node.
func readAgreedReply[Reply proto.Message](ctx context.Context, c *committee, call func(context.Context, *node) (Reply, error)) (agreed Reply, err error) {
	err = pollNodes(ctx, c, call, func(replies []Reply) bool {
		for _, agreed = range replies {
			equal := slices.DeleteFunc(slices.Clone(replies), func(other Reply) bool { return !proto.Equal(agreed, other) })
			if len(equal) >= c.weakQuorumSize {
				return true
			}
		}
		return false
	})
	return agreed, err
}
