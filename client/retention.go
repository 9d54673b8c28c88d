package client

import (
	"cmp"
	"context"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// FindQueuedBefore returns the claim ID of an item of the review queue, or of a waiting commit, that rests on a claim
// which was submitted before horizon, so that retention would drop it. It returns "" if there is none.
func (c *Client) FindQueuedBefore(ctx context.Context, horizon time.Time) (_ string, err error) {
	defer c.guardGeneration()(&err)
	claimIDs, err := mapCommittees(c, func(committee *quorumclient.Committee) (claimID string, err error) {
		for _, causes := range [][]string{nil, {string(claim.AwaitingBallots)}} {
			for first, isLast := uint64(0), false; claimID == "" && !isLast && err == nil; {
				claimID, first, err = findQueuedBefore(ctx, committee, horizon, first, causes)
				isLast = first == 0
			}
		}
		return claimID, err
	})
	return cmp.Or(claimIDs...), err
}

// findQueuedBefore searches the page of the review queue that starts at record index first. next starts the
// following page, and is 0 if the search has ended.
func findQueuedBefore(ctx context.Context, c *quorumclient.Committee, horizon time.Time, first uint64, causes []string) (claimID string, next uint64, err error) {
	ctx, cancel := c.Runtime.LimitRead(ctx)
	defer cancel()
	if err := c.WaitForQuorum(ctx); err != nil {
		return "", 0, err
	}
	request := &wire.QueueRequest{LogSize: c.GetCertifiedSize(), FirstIndex: first, MaxCount: quorumclient.MaxRecordCount, HorizonMs: horizon.UnixMilli(), Causes: causes}
	page, err := quorumclient.ReadAgreedReply(ctx, c, func(ctx context.Context, n *quorumclient.Node) (*wire.QueueResponse, error) {
		return n.GetService().ListQueue(ctx, request)
	})
	if err != nil || len(page.RecordIndexes) == 0 {
		return "", 0, err
	}
	// Nodes of earlier releases ignore horizon_ms, but the time of the oldest record is certified.
	candidate, err := c.FetchRecord(ctx, *cmp.Or(page.ExpiredIndex, &page.RecordIndexes[0]))
	if err != nil {
		return "", 0, err
	}
	if page.ExpiredIndex == nil && !candidate.Entry.GetTime().Before(horizon) {
		return "", page.RecordIndexes[len(page.RecordIndexes)-1] + 1, nil
	}
	return candidate.Entry.GetNewestClaimID(), 0, nil
}
