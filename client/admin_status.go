package client

import (
	"context"
	"maps"
	"slices"

	"github.com/lorvane/quorate/record"
)

// GetAdminStatus is like GetCommitteeStatus, but reflects every admin command and exclusion that was certified before
// the call. It needs a quorum of truthful nodes for that, and omits what this client has observed of the nodes.
func (c *Client) GetAdminStatus(ctx context.Context, committee int) (status record.Status, err error) {
	if err := c.checkCommittee(committee); err != nil {
		return status, err
	}
	ctx, cancel := c.limitRead(ctx)
	defer cancel()
	err = pollNodes(ctx, c.committees[committee], readStatusReport, func(reports []any) (isMerged bool) {
		status, isMerged = c.committees[committee].mergeCurrentStatus(reports)
		return isMerged
	})
	return status, err
}

// mergeCurrentStatus merges reports that follow equally many admin commands and exclusions, if a quorum reports
// at most that many. That quorum includes an honest signer of every certified record.
func (c *committee) mergeCurrentStatus(reports []any) (_ record.Status, isMerged bool) {
	reportsByChangeCount := map[float64][]any{}
	for _, report := range reports {
		members := report.(map[string]any) // decodeStatusReport guarantees the types.
		changeCount := members["admin_sequence"].(float64) + float64(len(members["exclusion_records"].([]any)))
		reportsByChangeCount[changeCount] = append(reportsByChangeCount[changeCount], report)
	}
	reportCount := 0
	for _, changeCount := range slices.Sorted(maps.Keys(reportsByChangeCount)) {
		if reportCount += len(reportsByChangeCount[changeCount]); reportCount >= c.quorum {
			if status, err := mergeStatus(reportsByChangeCount[changeCount], c.weakQuorumSize); err == nil {
				return status, true
			}
		}
	}
	return record.Status{}, false
}
