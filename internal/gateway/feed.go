package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client"
	"github.com/lorvane/quorate/internal/concurrency/reservation"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
)

// minScanDuration is how long a filtered request may skip records, however short its wait.
const minScanDuration = time.Second

var allOutcomes = []claim.Outcome{claim.SemanticCommit, claim.VerdictCommit, claim.Abort}

// pageReader reads the page after cursor. It reports whether that page is worth returning at once.
type pageReader func(cursor string, limit int) (nextCursor string, isUseful bool, err error)

func (h *handler) readFeed(r *request) (any, error) {
	outcomes, err := getEnumList(r, "outcome", allOutcomes)
	if err != nil {
		return nil, err
	}
	period, err := r.getPeriod()
	if err != nil {
		return nil, err
	}
	var page client.Page
	err = h.pollLog(r, period, h.getFeedEndCursor, func(cursor string, limit int) (_ string, _ bool, err error) {
		page, err = h.client.ReadPeriod(r.Context(), period, cursor, limit)
		if len(outcomes) > 0 {
			page.Events = nil
			// The copy keeps a long poll from retaining the array of a whole page.
			page.Results = slices.Clone(slices.DeleteFunc(page.Results, func(result verify.Result) bool {
				return !slices.Contains(outcomes, result.Decision.Outcome)
			}))
		}
		return page.Cursor, page.Complete || len(page.Results)+len(page.Events) > 0, err
	})
	return page, err
}

func (h *handler) readPayments(r *request) (any, error) {
	var page client.PaymentPage
	err := h.pollLog(r, client.Period{}, h.client.GetPaymentsEndCursor, func(cursor string, limit int) (_ string, _ bool, err error) {
		page, err = h.client.ReadPayments(r.Context(), cursor, limit)
		return page.Cursor, len(page.Payments) > 0, err
	})
	return page, err
}

func (h *handler) readTrialPayments(r *request) (any, error) {
	var page client.TrialPaymentPage
	err := h.pollLog(r, client.Period{}, h.client.GetPaymentsEndCursor, func(cursor string, limit int) (_ string, _ bool, err error) {
		page, err = h.client.ReadTrialPayments(r.Context(), cursor, limit)
		return page.Cursor, len(page.TrialPayments) > 0, err
	})
	return page, err
}

func (h *handler) getFeedEndCursor(ctx context.Context) (string, error) {
	return h.client.GetTailCursor(ctx, 0)
}

// pollLog applies the parameters after, limit and wait. It calls readPage until a page is useful, or
// the wait is over. getEndCursor supplies the value of after=now.
func (h *handler) pollLog(r *request, period client.Period, getEndCursor func(context.Context) (string, error), readPage pageReader) error {
	limit, err := r.getLimit()
	if err != nil {
		return err
	}
	wait, err := r.getWait(0)
	if err != nil {
		return err
	}
	h.setReadDeadline(r, r.receiveTime.Add(wait))
	cursor := r.query.Get("after")
	if cursor == api.CursorNow {
		if cursor, err = getEndCursor(r.Context()); err != nil {
			return err
		}
	}
	start := time.Now()
	waitContext, cancel := h.limitWait(r.Context(), start.Add(wait))
	defer cancel()
	var releaseSlot func()
	for {
		if err := r.reserveReadCapacity(limit); err != nil {
			return err
		}
		var isUseful bool
		if cursor, isUseful, err = readPage(cursor, h.capPageLimit(r, limit)); err != nil {
			return err
		}
		if !isUseful {
			reservation.Release(r.Context())
		}
		if !isUseful && wait > 0 && releaseSlot == nil {
			if releaseSlot, err = h.waitSlots.acquirePollSlot(r); err != nil {
				return err
			}
			defer releaseSlot() //nolint:gocritic // It is deferred once.
		}
		isScanOver := waitContext.Err() != nil && time.Since(start) >= minScanDuration
		// WaitPeriod returns at once, even after the wait, if unread records remain.
		if isUseful || isScanOver || h.client.WaitPeriod(waitContext, period, cursor) != nil {
			return nil //nolint:nilerr // The end of the wait returns the empty page.
		}
	}
}
