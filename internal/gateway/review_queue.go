package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/record"
)

var errReviewQueueTimeout = fmt.Errorf("%w: the nodes did not return the queue in time", client.ErrUnavailable)

// selectReviewQueue omits unavailable committees only for a caller that asks for a partial queue.
func (h *handler) selectReviewQueue(r *request) (client.QueueView, error) {
	isPartial, err := r.getBoolean("partial")
	if isPartial {
		return h.client.SelectAvailableQueue(), err
	}
	return h.client.SelectWholeQueue(), err
}

func (h *handler) readReviewQueue(r *request) (any, error) {
	limit, err := r.getLimit()
	if err != nil {
		return nil, err
	}
	queue, err := h.selectReviewQueue(r)
	if err != nil {
		return nil, err
	}
	causes, err := getEnumList(r, "cause", record.ListQueueCauses())
	if err != nil {
		return nil, err
	}
	includesProgress, err := r.getBoolean("progress")
	if err != nil {
		return nil, err
	}
	if err := r.reserveReadCapacity(limit); err != nil {
		return nil, err
	}
	// Every adjuster's console asks for the same first page.
	ctx, cancel := context.WithDeadline(r.Context(), r.readDeadline)
	defer cancel()
	limit = h.capPageLimit(r, limit)
	page, err := h.queueReads.Read(ctx, fmt.Sprint(r.query.Encode(), " ", limit, queue.ListMissingCommittees()), func(ctx context.Context) (client.QueuePage, error) {
		page, err := queue.ReadQueue(ctx, r.query.Get("after"), limit, causes...)
		if err == nil && includesProgress {
			err = queue.AddProgress(ctx, page.Items)
		}
		return page, err
	})
	if err != nil && ctx.Err() != nil {
		err = cmp.Or(h.client.CheckReadable(), errReviewQueueTimeout)
	}
	return page, err
}

func (h *handler) readWaiting(r *request) (any, error) {
	limit, err := r.getLimit()
	if err != nil {
		return nil, err
	}
	view, err := h.selectReviewQueue(r)
	if err != nil {
		return nil, err
	}
	if err := r.reserveReadCapacity(limit); err != nil {
		return nil, err
	}
	return view.ReadWaiting(r.Context(), r.query.Get("after"), h.capPageLimit(r, limit))
}

func (h *handler) leaseNextItem(r *request) (any, error) {
	// The response holds a certified record.
	if err := r.requireScope(deployment.ScopeRead); err != nil {
		return nil, err
	}
	queue, err := h.selectReviewQueue(r)
	if err != nil {
		return nil, err
	}
	causes, err := getEnumList(r, "cause", record.ListQueueCauses())
	if err != nil {
		return nil, err
	}
	item, err := queue.LeaseNext(r.Context(), r.token.Name, r.query.Get("after"), causes...)
	if errors.Is(err, client.ErrQueueEmpty) {
		return noContent{}, nil
	}
	return item, err
}
