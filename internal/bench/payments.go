package bench

import (
	"context"
	"slices"

	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// followFinalizations reads the feed as a payer would until ctx ends, to measure when each finalization is readable.
func (r *run) followFinalizations(ctx context.Context, cursor string) {
	for r.target.client.WaitFeed(ctx, cursor) == nil || r.sleepUntil(ctx, r.getOffset()+retryDelay) {
		page, err := r.target.client.ReadFeed(ctx, cursor, feedPageSize)
		if err != nil || ctx.Err() != nil {
			// The read-back reports a feed that stays unreadable.
			if !r.sleepUntil(ctx, r.getOffset()+retryDelay) {
				return
			}
			continue
		}
		cursor = page.Cursor
		for index := range page.Events {
			r.observeEvent(&page.Events[index])
		}
	}
}

func (r *run) observeEvent(event *verify.Event) {
	offset := r.getOffset()
	if event.Record.LateBallots != nil {
		r.lastProgressAt.Store(int64(offset))
	}
	if finalized := event.Record.Finalization; finalized != nil {
		r.recorder.RecordFinalizationTime(event, offset)
		if r.ObserveFinalization != nil {
			r.ObserveFinalization(finalized, offset)
		}
	}
}

// waitForLateBallots returns once the number of waiting commits is constant, and none of them awaits a replica that votes.
func (r *run) waitForLateBallots(ctx context.Context) {
	for previousCount := int64(0); ; {
		statuses, err := r.target.client.GetStatus(ctx)
		waitingCount, expectsBallots := int64(0), false
		for _, status := range statuses {
			waitingCount += status.Waiting.Count
			expectsBallots = expectsBallots || slices.ContainsFunc(status.Replicas, func(replica record.ReplicaStatus) bool {
				return replica.IsAwaited() && replica.Responsive && replica.ModelAvailable
			})
		}
		if err != nil || waitingCount == previousCount && !expectsBallots || !r.sleepUntil(ctx, r.getOffset()+2*retryDelay) {
			return
		}
		previousCount = waitingCount
	}
}
