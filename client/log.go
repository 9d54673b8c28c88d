package client

import (
	"context"
	"fmt"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/verify"
)

// GetLogSize returns the number of records that committee had certified at most 250 ms before the call, or later.
func (c *Client) GetLogSize(ctx context.Context, committee int) (uint64, error) {
	if err := c.checkCommittee(committee); err != nil {
		return 0, err
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	if err := c.committees[committee].WaitForQuorum(ctx); err != nil {
		return 0, err
	}
	return c.committees[committee].GetCertifiedSize(), nil
}

// ReadLog returns between 1 and maxCount consecutive records of committee. firstIndex must be below a result of GetLogSize.
func (c *Client) ReadLog(ctx context.Context, committee int, firstIndex uint64, maxCount int) (events []verify.Event, err error) {
	defer c.guardGeneration()(&err)
	if err := c.checkCommittee(committee); err != nil {
		return nil, err
	}
	if size := c.committees[committee].GetCertifiedSize(); firstIndex >= size || maxCount < 1 {
		return nil, fmt.Errorf("firstIndex %d must be below the log size %d, and maxCount %d must be positive", firstIndex, size, maxCount)
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	records, err := c.committees[committee].ReadCertifiedLog(ctx, firstIndex, min(maxCount, quorumclient.MaxLogReadCount))
	for _, proven := range records {
		events = append(events, proven.BuildEvent())
	}
	return events, err
}

// GetLossAcceptance returns the signed statement that has started the current log generation of committee, or nil if there is none.
func (c *Client) GetLossAcceptance(committee int) []byte {
	if c.checkCommittee(committee) != nil {
		return nil
	}
	return c.committees[committee].GetChain().EncodedAcceptance
}
