package client

import (
	"context"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/cluster"
)

// ExportEpochs waits until the client has verified minEpoch of committee, and then writes the
// committee's epoch certificates to directory, as Options.EpochDirectory would hold them.
func (c *Client) ExportEpochs(ctx context.Context, committee int, minEpoch uint32, directory string) error {
	if err := c.waitForEpoch(ctx, committee, minEpoch); err != nil {
		return err
	}
	return c.committees[committee].SaveEpochs(directory)
}

// ListMemberships returns the membership of each epoch of committee up to lastEpoch, once the client has verified that epoch.
func (c *Client) ListMemberships(ctx context.Context, committee int, lastEpoch uint32) (memberships []*cluster.Membership, err error) {
	if err := c.waitForEpoch(ctx, committee, lastEpoch); err != nil {
		return nil, err
	}
	chain := c.committees[committee].GetChain()
	for epoch := range min(lastEpoch, chain.GetMembership().Epoch) + 1 {
		memberships = append(memberships, chain.FindMembership(epoch))
	}
	return memberships, nil
}

func (c *Client) waitForEpoch(ctx context.Context, committee int, minEpoch uint32) error {
	if err := c.checkCommittee(committee); err != nil {
		return err
	}
	for c.committees[committee].GetEpoch() < minEpoch {
		if err := c.runtime.SleepUnlessClosed(ctx, quorumclient.PollInterval); err != nil {
			return err
		}
	}
	return nil
}
