package gateway

import (
	"context"
	"time"

	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
)

// The access log and the final check of the token follow the route, which can return a partial page at its deadline.
const (
	// finalStepsMargin is the time after the read deadline by which those steps must end.
	finalStepsMargin = time.Second
	// minFinalStepTimeout keeps a slow step from making the disk appear stalled in the next one.
	minFinalStepTimeout = 250 * time.Millisecond
)

// setReadDeadline makes every later read and reservation of r end at h.readTimeout after start.
func (h *handler) setReadDeadline(r *request, start time.Time) {
	r.readDeadline = start.Add(h.readTimeout)
	r.Request = r.WithContext(client.WithElapsedTime(r.Context(), time.Since(start)))
}

// renewExpiredDeadline sets a new deadline after a route that has outlasted its own, which takes progress through a long history.
func (h *handler) renewExpiredDeadline(r *request) {
	if !r.readDeadline.IsZero() && time.Since(r.readDeadline) > finalStepsMargin {
		h.setReadDeadline(r, time.Now())
	}
}

// getFinalStepTimeout returns the timeout of one step that follows the route of r.
func (h *handler) getFinalStepTimeout(r *request) time.Duration {
	if r.readDeadline.IsZero() {
		return h.readTimeout
	}
	return min(h.readTimeout, max(minFinalStepTimeout, time.Until(r.readDeadline)+finalStepsMargin))
}

// reserveReadCapacity is reservation.Resize within the read deadline.
func (r *request) reserveReadCapacity(size int) error {
	ctx, cancel := context.WithDeadline(r.Context(), r.readDeadline)
	defer cancel()
	return reservation.Resize(ctx, size)
}
