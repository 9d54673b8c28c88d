package client

import (
	"context"
	"errors"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/client/internal/statusmerge"
	"github.com/lorvane/quorate/record"
)

// GetAdminStatus is like GetCommitteeStatus, but reflects every admin command and exclusion that was certified before
// the call. It needs a quorum of truthful nodes for that, and omits what this client has observed of the nodes.
// If ctx has a deadline, it waits that long for a quorum, because a cold start can outlast Options.ReadTimeout.
func (c *Client) GetAdminStatus(ctx context.Context, committee int) (status record.Status, err error) {
	if err := c.checkCommittee(committee); err != nil {
		return status, err
	}
	target := c.committees[committee]
	_, hasDeadline := ctx.Deadline()
	for {
		readContext, cancel := c.runtime.LimitRead(ctx)
		err = quorumclient.PollNodesInEpoch(readContext, target, readStatusReport, func(voters *quorumclient.Voters, reports []any) (isMerged bool) {
			status, isMerged = statusmerge.MergeCurrentReports(reports, voters.Quorum, voters.WeakQuorumSize)
			return isMerged
		})
		cancel()
		if !hasDeadline || !errors.Is(err, ErrUnavailable) || target.CheckAccess() != nil || c.runtime.SleepUnlessClosed(ctx, quorumclient.PollInterval) != nil {
			return status, err
		}
	}
}
