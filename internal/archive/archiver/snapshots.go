package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/protocol/checkpoint"
)

const (
	snapshotInterval = 10 * time.Second
	// keptSnapshotCount leaves a spare. Snapshots hold the facts of open claims, so older ones are deleted.
	keptSnapshotCount = 2
)

// archiveSnapshot uploads a newer snapshot once the checkpoint covers the stored ones, and deletes old ones.
func (w *writer) archiveSnapshot(ctx context.Context) error {
	view, err := w.log.ReadView(ctx)
	if err != nil {
		return ignoreError(err, bucket.ErrNotFound)
	}
	names, err := w.log.ListSnapshots(ctx)
	if err != nil || slices.ContainsFunc(names, func(name archive.SnapshotName) bool { return name.LogSize > view.Checkpoint.Size }) {
		return err
	}
	var newest archive.SnapshotName
	if len(names) > 0 {
		newest = names[len(names)-1]
	}
	_, err = w.uploadSnapshot(ctx, newest.CommitIndex)
	return errors.Join(err, w.deleteSnapshots(ctx, w.log, names[:max(0, len(names)-keptSnapshotCount)]), w.deleteVoidSnapshots(ctx))
}

// uploadFirstSnapshot must precede the first checkpoint after an accepted loss. A restore cannot start that generation from genesis.
func (w *writer) uploadFirstSnapshot(ctx context.Context) error {
	if names, err := w.log.ListSnapshots(ctx); w.generation == 0 || len(names) > 0 || err != nil {
		return err
	}
	isUploaded, err := w.uploadSnapshot(ctx, 0)
	if err == nil && !isUploaded {
		return fmt.Errorf("the node has no certified snapshot of generation %d yet", w.generation)
	}
	return err
}

func (w *writer) uploadSnapshot(ctx context.Context, knownCommitIndex uint64) (isUploaded bool, err error) {
	note, body, err := w.Source.ReadSnapshot(ctx, w.committee, knownCommitIndex)
	if note == nil || err != nil {
		return false, err
	}
	certified, err := checkpoint.ParseUnverified(note)
	if err != nil || certified.Generation != w.generation {
		return false, errors.Join(err, errLogChanged)
	}
	key := w.log.GetSnapshotKey(archive.SnapshotName{CommitIndex: certified.CommitIndex, LogSize: certified.Size})
	return true, ignoreError(w.objects.Put(ctx, key, archive.EncodeSnapshot(note, body), bucket.Absent), bucket.ErrConflict)
}

// deleteVoidSnapshots requires a checkpoint of the writer's generation, which no restore then skips.
func (w *writer) deleteVoidSnapshots(ctx context.Context) error {
	for generation := range w.generation {
		earlier := w.log.GetEarlierLog(generation)
		names, err := earlier.ListSnapshots(ctx)
		if err := errors.Join(err, w.deleteSnapshots(ctx, earlier, names)); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) deleteSnapshots(ctx context.Context, log *archive.Log, names []archive.SnapshotName) error {
	return runConcurrently(ctx, names, func(ctx context.Context, name archive.SnapshotName) error {
		return w.objects.DeleteAllVersions(ctx, log.GetSnapshotKey(name))
	})
}
