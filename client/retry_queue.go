package client

import (
	"context"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

// readQueuedAborts returns, with their Progress, up to limit of the items after queueCursor whose aborts precede endCursor.
// A finalization moves its history to the end of the queue, so such items can follow any number of later aborts.
func (c *Client) readQueuedAborts(ctx context.Context, queueCursor, endCursor string, limit int) (items []QueueItem, err error) {
	endPositions, err := c.parseCursor(feedCursorFormat, endCursor)
	if err != nil || endCursor == "" {
		return nil, ErrInvalidCursor
	}
	view := c.SelectWholeQueue()
	for pageLimit := limit; len(items) == 0; pageLimit = quorumclient.MaxLogReadCount {
		page, err := view.ReadQueue(ctx, queueCursor, pageLimit, abortCauses...)
		if err != nil || len(page.Items) == 0 {
			return nil, err
		}
		for _, item := range page.Items {
			isEarlier, err := c.isAbortBefore(ctx, &item, endPositions)
			if err != nil {
				return nil, err
			}
			if isEarlier {
				if items = append(items, item); len(items) == limit {
					break
				}
			}
		}
		queueCursor = page.Cursor
	}
	return items, view.AddProgress(ctx, items)
}

// isAbortBefore reports whether the newest decision of item precedes the position of its committee in endPositions.
func (c *Client) isAbortBefore(ctx context.Context, item *QueueItem, endPositions []logPosition) (bool, error) {
	owner := c.findCommittee(item.ClaimID)
	endIndex := endPositions[owner.Index].size
	if item.Certificate.Index < endIndex || item.Record.Decision != nil {
		return item.Certificate.Index < endIndex, nil
	}
	ctx, cancel := c.runtime.LimitRead(ctx)
	defer cancel()
	newest, err := owner.ReadNewest(ctx, item.ClaimID, quorumclient.SelectClaim(item.ClaimID))
	return err == nil && newest[0].Certificate.Index < endIndex, err
}
