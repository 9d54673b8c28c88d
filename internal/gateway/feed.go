package gateway

import (
	"slices"
	"strings"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/gateway/api"
	"github.com/lorvane/quorate/verify"
)

// minScanDuration is how long a filtered request may skip records, however short its wait.
const minScanDuration = time.Second

var allOutcomes = []claim.Outcome{claim.SemanticCommit, claim.VerdictCommit, claim.Abort}

func (h *handler) readFeed(r *request) (any, error) {
	query, err := r.getFeedQuery()
	if err != nil {
		return nil, err
	}
	if query.Cursor == api.CursorNow {
		if query.Cursor, err = h.client.GetTailCursor(r.Context(), 0); err != nil {
			return nil, err
		}
	}
	start := time.Now()
	waitContext, cancel := h.limitWait(r.Context(), start.Add(query.Wait))
	defer cancel()
	for {
		page, err := h.client.ReadFeed(r.Context(), query.Cursor, query.Limit)
		if err != nil {
			return nil, err
		}
		if len(query.Outcomes) > 0 {
			page.Events = nil
			page.Results = slices.DeleteFunc(page.Results, func(result verify.Result) bool {
				return !slices.Contains(query.Outcomes, result.Decision.Outcome)
			})
		}
		query.Cursor = page.Cursor
		isScanOver := waitContext.Err() != nil && time.Since(start) >= minScanDuration
		// WaitFeed returns at once, even after the wait, if unread records remain.
		if len(page.Results)+len(page.Events) > 0 || isScanOver || h.client.WaitFeed(waitContext, query.Cursor) != nil {
			return page, nil
		}
	}
}

func (r *request) getFeedQuery() (query api.FeedQuery, err error) {
	query.Cursor = r.query.Get("after")
	if query.Limit, err = r.getInteger("limit", api.DefaultFeedLimit, 1, api.MaxFeedLimit); err != nil {
		return query, err
	}
	if r.query.Has("outcome") {
		for name := range strings.SplitSeq(r.query.Get("outcome"), ",") {
			if !slices.Contains(allOutcomes, claim.Outcome(name)) {
				return query, newParameterProblem("outcome", "%q is not one of %q", name, allOutcomes)
			}
			query.Outcomes = append(query.Outcomes, claim.Outcome(name))
		}
	}
	query.Wait, err = r.getWait(0)
	return query, err
}
