package client

import (
	"context"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// GetPolicy returns the policy under which committee admits claims, as f+1 of its nodes report it.
func (c *Client) GetPolicy(ctx context.Context, committee int) (*checker.Policy, error) {
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	agreed, err := quorumclient.ReadAgreedReply(ctx, c.committees[committee], func(ctx context.Context, n *quorumclient.Node) (*wire.PolicyResponse, error) {
		return n.GetService().GetPolicy(ctx, &wire.PolicyRequest{})
	})
	if err != nil {
		return nil, err
	}
	return checker.ParseAdoptedPolicy(agreed.Document)
}
