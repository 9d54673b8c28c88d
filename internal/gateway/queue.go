package gateway

import (
	"errors"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/internal/config/deployment"
	"github.com/lorvane/quorate/record"
)

func (h *handler) readQueue(r *request) (any, error) {
	limit, err := r.getLimit()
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
	if err := reservation.Resize(r.Context(), limit); err != nil {
		return nil, err
	}
	start := time.Now()
	page, err := h.client.ReadQueue(r.Context(), r.query.Get("after"), limit, causes...)
	if err == nil && includesProgress {
		r.addElapsedTime(start)
		err = h.client.AddProgress(r.Context(), page.Items)
	}
	return page, err
}

func (h *handler) leaseNextItem(r *request) (any, error) {
	// The response holds a certified record.
	if err := r.requireScope(deployment.ScopeRead); err != nil {
		return nil, err
	}
	causes, err := getEnumList(r, "cause", record.ListQueueCauses())
	if err != nil {
		return nil, err
	}
	item, err := h.client.LeaseNext(r.Context(), r.token.Name, r.query.Get("after"), causes...)
	if errors.Is(err, client.ErrQueueEmpty) {
		return noContent{}, nil
	}
	return item, err
}
