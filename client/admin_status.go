package client

import (
	"context"
	"errors"
	"maps"
	"slices"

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
		readContext, cancel := c.runtime.limitRead(ctx)
		err = pollNodes(readContext, target, readStatusReport, func(reports []any) (isMerged bool) {
			status, isMerged = mergeCurrentStatus(reports, target.quorum, target.weakQuorumSize)
			return isMerged
		})
		cancel()
		if !hasDeadline || !errors.Is(err, ErrUnavailable) || target.checkAccess() != nil || c.runtime.sleepUnlessClosed(ctx, pollInterval) != nil {
			return status, err
		}
	}
}

// mergeCurrentStatus merges reports that follow equally many admin commands and exclusions, if a quorum reports
// at most that many. That quorum includes an honest signer of every certified record.
func mergeCurrentStatus(reports []any, quorum, weakQuorumSize int) (_ record.Status, isMerged bool) {
	reportsByChangeCount := map[float64][]any{}
	for _, report := range reports {
		members := report.(map[string]any) // decodeStatusReport guarantees the types.
		changeCount := members["admin_sequence"].(float64) + float64(len(members["exclusion_records"].([]any)))
		reportsByChangeCount[changeCount] = append(reportsByChangeCount[changeCount], report)
	}
	reportCount := 0
	for _, changeCount := range slices.Sorted(maps.Keys(reportsByChangeCount)) {
		if reportCount += len(reportsByChangeCount[changeCount]); reportCount >= quorum {
			if status, err := mergeStatus(reportsByChangeCount[changeCount], weakQuorumSize); err == nil {
				return status, true
			}
		}
	}
	return record.Status{}, false
}
