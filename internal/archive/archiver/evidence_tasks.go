package archiver

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

const (
	// DefaultEvidenceDelay lets the late votes of a healthy committee arrive, so that a claim is written once.
	DefaultEvidenceDelay = 10 * time.Second
	evidenceInterval     = 2 * time.Second
	// A standby archiver takes over after one to two times evidenceFailoverTimeout.
	evidenceFailoverTimeout = 10 * time.Second
	// maxCompletePackCount is the largest window of the complete cursor. A pack that it copies from another bucket needs 120 MB.
	maxCompletePackCount = 8
	// backgroundPackCount is the number of repairs in a step of the scrub.
	backgroundPackCount = 4
	// maxRecentFailureCount is the number of failed steps after which the recent cursor passes a pack that fails again.
	maxRecentFailureCount = 3
)

// evidenceTask moves one cursor along the log, and reconciles the packs that it passes.
type evidenceTask struct {
	*writer
	role
	cursorName string
	window     packWindow
	// depth is that of the follow-ups.
	depth editDepth
	// failureCount is the number of steps that have failed since the cursor has last moved.
	failureCount int
	// getLimit returns the index that the cursor must not pass.
	getLimit func(context.Context) (uint64, error)
	// reconcile processes the records [first, end) of one pack, and returns the first that it must see again, or end.
	reconcile func(ctx context.Context, first, end uint64) (next uint64, later followUps, err error)
}

func (w *writer) newEvidenceTasks() []*evidenceTask {
	followCursor := func(name string) func(context.Context) (uint64, error) {
		return func(ctx context.Context) (uint64, error) {
			return archive.ReadCursor(ctx, w.objects, w.committee, w.generation, name)
		}
	}
	return []*evidenceTask{
		{writer: w, cursorName: archive.RecentCursor, window: newPackWindow(w.budget.recentPackCount), getLimit: w.newDelayedSize(), reconcile: w.reconcileRecent},
		{writer: w, cursorName: archive.CompleteCursor, depth: depthComplete, window: newPackWindow(w.budget.completePackCount), getLimit: followCursor(archive.RecentCursor), reconcile: w.reconcileComplete},
		{writer: w, cursorName: archive.RetentionCursor, window: newPackWindow(1), getLimit: followCursor(archive.CompleteCursor), reconcile: w.reconcileRetention},
	}
}

// newDelayedSize returns a function that returns the size that the log had EvidenceDelay ago, or 0 before then.
func (w *writer) newDelayedSize() func(context.Context) (uint64, error) {
	type observation struct {
		time time.Time
		size uint64
	}
	observations := []observation{{}}
	return func(ctx context.Context) (uint64, error) {
		size, err := w.Source.GetLogSize(ctx, w.committee)
		if err != nil {
			return 0, err
		}
		observations = append(observations, observation{time.Now(), size})
		for len(observations) > 1 && time.Since(observations[1].time) >= w.EvidenceDelay {
			observations = observations[1:]
		}
		return observations[0].size, nil
	}
}

func (t *evidenceTask) getInterval() time.Duration { return min(evidenceInterval, t.EvidenceDelay) }

// advanceCursor returns once the cursor has reached its limit or a record that it must see again.
func (t *evidenceTask) advanceCursor(ctx context.Context) error {
	key := archive.GetCursorKey(t.committee, t.generation, t.cursorName)
	cursor, version, err := archive.ReadJSON[archive.Cursor](ctx, t.objects, key)
	switch {
	case errors.Is(err, bucket.ErrNotFound) && t.cursorName == archive.RecentCursor:
		return t.createCursors(ctx)
	case errors.Is(err, archive.ErrCorrupt):
		// The next step starts as in a bucket without this cursor, which skips no record.
		return errors.Join(err, t.objects.Delete(ctx, key))
	case ignoreError(err, bucket.ErrNotFound) != nil:
		return err
	}
	t.reportCursor(cursor.NextIndex)
	limit, err := t.getLimit(ctx)
	if err != nil || cursor.NextIndex >= limit {
		return err
	}
	if err := t.waitForFailover(ctx, t.objects, key, version, evidenceFailoverTimeout+rand.N(evidenceFailoverTimeout)); err != nil {
		return err
	}
	step := &cursorStep{evidenceTask: t, nextStart: cursor.NextIndex, storedIndex: cursor.NextIndex, limit: limit}
	if err = step.runPacks(ctx, version); err == nil {
		return nil
	}
	if !errors.Is(err, bucket.ErrConflict) {
		t.failureCount++
		t.reportCursor(step.storedIndex)
	}
	return t.recordOutcome(err)
}

func (t *evidenceTask) reportCursor(nextIndex uint64) {
	if t.setGauge(t.cursorName, nextIndex); t.cursorName != archive.RetentionCursor {
		t.extents.setCursor(t.position, t.depth, nextIndex)
	}
	if t.cursorName == archive.CompleteCursor {
		if t.failureCount > 0 {
			nextIndex = 0
		}
		t.delegatedEnd.Store(nextIndex)
	}
}

// createCursors starts the recent cursor at the end of the log, so that the past does not delay new claims. After
// an accepted loss that has kept every archived record, the other cursors continue those of the previous generation.
func (w *writer) createCursors(ctx context.Context) error {
	size, err := w.Source.GetLogSize(ctx, w.committee)
	if err != nil {
		return err
	}
	if keptSize := w.findKeptSize(ctx); keptSize > 0 {
		for _, name := range []string{archive.CompleteCursor, archive.RetentionCursor} {
			next, err := archive.ReadCursor(ctx, w.objects, w.committee, w.generation-1, name)
			if err == nil {
				err = createJSON(ctx, w.objects, archive.GetCursorKey(w.committee, w.generation, name), archive.Cursor{NextIndex: min(next, keptSize)})
			}
			if err != nil {
				return err
			}
		}
	}
	return createJSON(ctx, w.objects, archive.GetCursorKey(w.committee, w.generation, archive.RecentCursor), archive.Cursor{NextIndex: size})
}

// findKeptSize returns the size of the previous generation's checkpoint if the log extends it. Any failure yields 0, which costs only time.
func (w *writer) findKeptSize(ctx context.Context) uint64 {
	if w.generation == 0 {
		return 0
	}
	previous, err := archive.OpenLog(ctx, w.objects, w.Config, w.committee, w.generation-1)
	if err != nil {
		return 0
	}
	view, err := previous.ReadView(ctx)
	if err != nil || w.checkConsistency(ctx, view) != nil {
		return 0
	}
	return view.Checkpoint.Size
}

// leaveToCompleteCursor reports err, and whether the cursor may pass the records that have caused it. The recent cursor may,
// because the complete cursor repeats its work, and so no old record delays new claims.
func (t *evidenceTask) leaveToCompleteCursor(ctx context.Context, err error) bool {
	if err == nil || t.cursorName != archive.RecentCursor || errors.Is(err, errLogChanged) || ctx.Err() != nil {
		return false
	}
	if !errors.Is(err, bucket.ErrConflict) {
		t.reportFailure(t.cursorName, err)
	}
	return true
}
