package node

import (
	"context"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	maxRecordTimeLag = rules.MaxRecordTimeLagMilliseconds * time.Millisecond
	// After refreshCommitCount commits, a remaining lag is an offset of the node's own clock.
	refreshCommitCount     = 8
	recordTimePollInterval = 10 * time.Millisecond
)

// waitForCurrentRecordTime delays item, if ordering has stalled, until the record time has reached its arrival.
// The first commit after a stall has clock reports from before it, which would date a record before its request.
// A claim needs no delay, because the blocks of its votes bring newer reports.
func (n *node) waitForCurrentRecordTime(ctx context.Context, item *wire.Item) error {
	isResolution := func(submission *wire.Submission) bool { return len(submission.Resolution) > 0 }
	if batch := item.GetSubmissions(); batch != nil && !slices.ContainsFunc(batch.Submissions, isResolution) {
		return nil
	}
	arrivalTime, first := time.Now(), n.view.Load()
	if !first.ready || first.status.Time.IsZero() || arrivalTime.Sub(first.status.Time) <= maxRecordTimeLag {
		return nil
	}
	for current := first; current.ready && current.status.Time.Before(arrivalTime) && current.commitIndex < first.commitIndex+refreshCommitCount; current = n.view.Load() {
		if !delay.Sleep(ctx, recordTimePollInterval) {
			return ctx.Err()
		}
	}
	return nil
}
