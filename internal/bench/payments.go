package bench

import (
	"context"
	"slices"

	"github.com/lorvane/quorate/internal/bench/history"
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

// waitForLateBallots returns once the number of waiting commits is constant, and none of them awaits a replica that can vote.
func (r *run) waitForLateBallots(ctx context.Context) {
	for previousCount := int64(0); ; {
		// The nodes can disagree on the status while they execute many late ballots.
		if statuses, err := r.target.client.GetStatus(ctx); err == nil {
			waitingCount := int64(0)
			for _, status := range statuses {
				waitingCount += status.Waiting.Count
			}
			if waitingCount == previousCount && !r.expectsLateBallots(statuses, r.target.client.ListResponsiveNodes()) {
				return
			}
			previousCount = waitingCount
		} else if !r.target.client.IsReady() {
			return
		}
		if !r.sleepUntil(ctx, r.getOffset()+2*retryDelay) {
			return
		}
	}
}

// expectsLateBallots includes the honest replicas of runningIndexes, because the status shows one that lags as unresponsive.
func (r *run) expectsLateBallots(statuses []record.Status, runningIndexes [][]int) bool {
	byzantine, isPartitioned := r.listByzantine(), false
	for _, event := range r.Scenario.Events {
		isPartitioned = event.Partition != nil || isPartitioned && !event.Heal
	}
	for _, status := range statuses {
		for _, replica := range status.Replicas {
			canCatchUp := !isPartitioned && slices.Contains(runningIndexes[status.Committee], replica.Index) &&
				!byzantine[history.Replica{Committee: status.Committee, Index: replica.Index}]
			if replica.IsAwaited() && replica.ModelAvailable && (replica.Responsive || canCatchUp) {
				return true
			}
		}
	}
	return false
}
