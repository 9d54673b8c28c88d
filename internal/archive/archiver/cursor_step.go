package archiver

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

// maxQueuedPackCount limits how far the packs run ahead of the stored cursor.
const maxQueuedPackCount = 4 * maxConcurrentPacks

// packRun is one call of evidenceTask.reconcile. The call sets the fields from next to duration.
type packRun struct {
	windowSize int
	end, next  uint64
	later      followUps
	err        error
	duration   time.Duration
	isFinished bool
}

// cursorStep reconciles a sliding window of packs, and stores the cursor after each finished prefix. A slow pack therefore
// idles no other, and a failure costs only the failed pack. Only runPacks and its callees access the fields.
type cursorStep struct {
	*evidenceTask
	// nextStart is the first record of the next pack to start, and storedIndex the cursor in the bucket.
	nextStart, storedIndex, limit uint64
	// queue holds the started packs after those that the cursor covers or is about to, in log order.
	queue        []*packRun
	runningCount int
	// isStopped means that a pack has failed, or has a record that the cursor must see again.
	isStopped bool
	failure   stepFailure
}

// storeResult is the outcome of storeCursor.
type storeResult struct {
	nextIndex uint64
	version   bucket.Version
	err       error
}

// runPacks returns once the cursor, which has version, has reached the limit or cannot move. It lets every started pack finish.
func (s *cursorStep) runPacks(ctx context.Context, version bucket.Version) error {
	finished, stored := make(chan *packRun), make(chan storeResult)
	ticker := time.NewTicker(s.getInterval())
	defer ticker.Stop()
	for isStoring, canStore := false, true; ; {
		s.startPacks(ctx, finished)
		if !isStoring && canStore {
			if next, later := s.takeFinishedPacks(); next > s.storedIndex {
				isStoring = true
				go func(concurrency int) { stored <- s.storeCursor(ctx, next, later, version, concurrency) }(s.window.size)
			}
		}
		if s.runningCount == 0 && !isStoring {
			return s.failure.err
		}
		select {
		case run := <-finished:
			s.finishPack(ctx, run)
		case result := <-stored:
			if isStoring, canStore = false, result.err == nil; canStore {
				s.storedIndex, version, s.failureCount = result.nextIndex, result.version, 0
				s.reportCursor(s.storedIndex)
			}
			s.stopOnError(s.recordOutcome(result.err))
		case <-ticker.C:
			limit, err := s.getLimit(ctx)
			s.limit = max(s.limit, limit)
			s.stopOnError(err)
		}
	}
}

func (s *cursorStep) stopOnError(err error) {
	s.failure.addError(err)
	s.isStopped = s.isStopped || err != nil
}

func (s *cursorStep) startPacks(ctx context.Context, finished chan<- *packRun) {
	maxRunningCount := s.window.size
	if s.cursorName == archive.RecentCursor {
		maxRunningCount = min(maxRunningCount, s.budget.countFittingPacks(s.extents.builder.rationaleBytes.Load()))
	}
	for !s.isStopped && s.nextStart < s.limit && s.runningCount < maxRunningCount && len(s.queue) < maxQueuedPackCount {
		first, run := s.nextStart, &packRun{windowSize: s.window.size, end: min(s.limit, archive.GetBundleStart(s.nextStart)+archive.BundleSize)}
		s.nextStart, s.queue, s.runningCount = run.end, append(s.queue, run), s.runningCount+1
		go func() {
			startTime := time.Now()
			run.next, run.later, run.err = s.reconcile(ctx, first, run.end)
			run.duration = time.Since(startTime)
			finished <- run
		}()
	}
}

func (s *cursorStep) finishPack(ctx context.Context, run *packRun) {
	s.window.recordPack(run.windowSize, run.duration, ignoreError(run.err, bucket.ErrConflict) != nil, s.runningCount == 1)
	if (errors.Is(run.err, errNotSupplied) || s.failureCount >= maxRecentFailureCount) && s.leaveToCompleteCursor(ctx, run.err) {
		run.err = nil
	}
	run.isFinished, s.runningCount, s.isStopped = true, s.runningCount-1, s.isStopped || run.next < run.end
	s.stopOnError(run.err)
}

// takeFinishedPacks removes the packs that the cursor can pass. It returns its next value, or 0, and their follow-ups.
func (s *cursorStep) takeFinishedPacks() (next uint64, later followUps) {
	for len(s.queue) > 0 && s.queue[0].isFinished && s.queue[0].err == nil {
		run := s.queue[0]
		next, later = run.next, slices.Concat(later, run.later)
		if s.queue = s.queue[1:]; run.next < run.end {
			s.queue = nil
		}
	}
	return next, later
}

// storeCursor applies later, and then replaces the cursor that has version.
func (t *evidenceTask) storeCursor(ctx context.Context, nextIndex uint64, later followUps, version bucket.Version, concurrency int) storeResult {
	if err := t.reconcileFollowUps(ctx, later, t.depth, concurrency); err != nil && !t.leaveToCompleteCursor(ctx, err) {
		return storeResult{err: err}
	}
	key := archive.GetCursorKey(t.committee, t.generation, t.cursorName)
	if err := putJSON(ctx, t.objects, key, archive.Cursor{NextIndex: nextIndex}, version); err != nil {
		return storeResult{err: err}
	}
	cursor, version, err := archive.ReadJSON[archive.Cursor](ctx, t.objects, key)
	if errors.Is(err, bucket.ErrNotFound) || err == nil && cursor.NextIndex != nextIndex {
		err = bucket.ErrConflict
	}
	return storeResult{nextIndex, version, err}
}
