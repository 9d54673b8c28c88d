package client

import (
	"context"
	"slices"

	"github.com/lorvane/quorate/client/internal/quorumclient"
)

// QueueView is the review queue of some or all committees. A cursor keeps the position of every other
// committee, so it is valid in every view.
type QueueView struct {
	client            *Client
	missingCommittees []int
}

// SelectAvailableQueue returns a view without the committees that now lack a responsive quorum. If all
// lack one, it omits none, so that its calls fail instead of reporting an empty queue.
func (c *Client) SelectAvailableQueue() QueueView {
	view := c.SelectWholeQueue()
	for _, committee := range c.committees {
		if !committee.HasResponsiveQuorum() {
			view.missingCommittees = append(view.missingCommittees, committee.Index)
		}
	}
	if len(view.missingCommittees) == len(c.committees) {
		return c.SelectWholeQueue()
	}
	return view
}

// SelectWholeQueue returns the view of all committees. Its calls fail if any of them is unavailable.
func (c *Client) SelectWholeQueue() QueueView { return QueueView{client: c} }

// ListMissingCommittees returns the committees that the view omits.
func (v QueueView) ListMissingCommittees() []int { return slices.Clone(v.missingCommittees) }

// ReadQueue is [QueueView.ReadQueue] for all committees.
func (c *Client) ReadQueue(ctx context.Context, cursor string, limit int, causes ...string) (QueuePage, error) {
	return c.SelectWholeQueue().ReadQueue(ctx, cursor, limit, causes...)
}

// AddProgress is [QueueView.AddProgress] for all committees.
func (c *Client) AddProgress(ctx context.Context, items []QueueItem) error {
	return c.SelectWholeQueue().AddProgress(ctx, items)
}

// LeaseNext is [QueueView.LeaseNext] for all committees.
func (c *Client) LeaseNext(ctx context.Context, holder, cursor string, causes ...string) (*LeasedItem, error) {
	return c.SelectWholeQueue().LeaseNext(ctx, holder, cursor, causes...)
}

// mapViewCommittees is mapCommittees with the zero Result for each committee that view omits.
func mapViewCommittees[Result any](view QueueView, read func(*quorumclient.Committee) (Result, error)) ([]Result, error) {
	return mapCommittees(view.client, func(committee *quorumclient.Committee) (zero Result, _ error) {
		if slices.Contains(view.missingCommittees, committee.Index) {
			return zero, nil
		}
		return read(committee)
	})
}
