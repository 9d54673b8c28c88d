package archiver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/verify"
)

const (
	maxConcurrentRequests  = 16
	publishFailoverTimeout = time.Second
	maxClientLag           = 5 * time.Second
	// stepRecordCount is the number of records that one step of the backfill or of the scrub covers.
	stepRecordCount = archive.BundleSize * archive.BundleSize
)

// publishCheckpoint uploads the records after the archived checkpoint, and then the cluster's checkpoint.
// Without an archived checkpoint it uploads only the last bundle, and leaves the rest to backfillRecords.
func (w *writer) publishCheckpoint(ctx context.Context) error {
	size, err := w.Source.GetLogSize(ctx, w.log.Committee)
	if err != nil || size == 0 {
		return err
	}
	w.setGauge("certified", size)
	view, err := w.log.ReadView(ctx)
	firstIndex, archivedEpoch, version := uint64(0), uint32(0), bucket.Absent
	if err == nil {
		firstIndex, archivedEpoch, version = view.Checkpoint.Size, view.Checkpoint.Epoch, view.Version
		if err := w.checkConsistency(ctx, view); err != nil {
			return err
		}
		if w.setGauge("checkpoint", firstIndex); size <= firstIndex {
			return nil
		}
	} else if !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	if err := w.publisher.waitForFailover(ctx, w.objects, w.log.GetKey(archive.CheckpointName), version, publishFailoverTimeout); err != nil {
		return err
	}
	uploadedSize := firstIndex
	if view != nil {
		if uploadedSize, size, err = w.uploadBacklog(ctx, firstIndex, size); err != nil {
			return err
		}
	}
	last, target, err := w.readCertificate(ctx, size-1)
	if err != nil {
		return err
	}
	if err := w.createEpochs(ctx, last.Epochs, archivedEpoch); err != nil {
		return err
	}
	if view == nil {
		if uploadedSize, err = w.prepareFirstCheckpoint(ctx, size); err != nil {
			return err
		}
	}
	// The partial tiles of the archived checkpoint exist, and may have become full during uploadBacklog.
	archivedTiles := archive.ListPartialTiles(firstIndex)
	tiles := slices.DeleteFunc(archive.ListPartialTiles(target.Size), func(tile tlog.Tile) bool { return slices.Contains(archivedTiles, tile) })
	tiles = append(tiles, listFullTiles(uploadedSize, target.Size)...)
	if err := runConcurrently(ctx, tiles, w.createTile); err != nil {
		return err
	}
	if err := w.publisher.recordOutcome(w.objects.Put(ctx, w.log.GetKey(archive.CheckpointName), []byte(last.Checkpoint), version)); err != nil {
		return err
	}
	w.setGauge("checkpoint", target.Size)
	for _, tile := range archivedTiles {
		tile.W = archive.BundleSize
		if _, end := archive.GetTileRange(tile); end <= uploadedSize {
			tiles = append(tiles, tile)
		}
	}
	return runConcurrently(ctx, tiles, w.deletePartialTiles)
}

// prepareFirstCheckpoint writes what a restore needs besides the tiles, because the bucket may have been emptied since the
// writer has opened it. It returns the index up to which the backfill uploads a log of size records.
func (w *writer) prepareFirstCheckpoint(ctx context.Context, size uint64) (backfillEndIndex uint64, err error) {
	if err := createJSON(ctx, w.objects, archive.GetManifestKey(w.committee, w.generation), w.log.Manifest); err != nil {
		return 0, err
	}
	if err := w.uploadFirstSnapshot(ctx); err != nil {
		return 0, err
	}
	generations, err := archive.ListGenerations(ctx, w.objects, w.committee)
	if err != nil {
		return 0, err
	}
	backfillEndIndex = archive.GetBundleStart(size - 1)
	if w.inheritedSize > 0 && len(generations) > 1 {
		// Payments need not wait for the backfill of the tiles that readers find in the previous generation.
		backfillEndIndex = min(backfillEndIndex, archive.GetBundleStart(min(w.inheritedSize, cmp.Or(w.findKeptSize(ctx), w.inheritedSize))))
	}
	return backfillEndIndex, w.requestBackfill(ctx, backfillEndIndex)
}

// checkConsistency fails unless the cluster's log extends that of view.
func (w *writer) checkConsistency(ctx context.Context, view *archive.View) error {
	// Another archiver's client can be ahead of this one's.
	size, err := w.Source.GetLogSize(ctx, w.committee)
	for start := time.Now(); err == nil && size < view.Checkpoint.Size; size, err = w.Source.GetLogSize(ctx, w.committee) {
		if time.Since(start) > maxClientLag || !delay.Sleep(ctx, publishInterval/5) {
			return fmt.Errorf("the bucket has %d records, and the cluster has %d", view.Checkpoint.Size, size)
		}
	}
	if err != nil {
		return err
	}
	root, err := w.computeRoot(ctx, view.Checkpoint.Size)
	if err != nil {
		return fmt.Errorf("the cluster does not supply the last of the %d archived records: %w", view.Checkpoint.Size, err)
	}
	if root != view.Checkpoint.Root {
		return fmt.Errorf("the cluster's first %d records differ from the archived ones, which proves a fork or a rollback", view.Checkpoint.Size)
	}
	return nil
}

// readConsistentView returns nil if the bucket has no checkpoint yet.
func (w *writer) readConsistentView(ctx context.Context) (*archive.View, error) {
	view, err := w.log.ReadView(ctx)
	if err == nil {
		err = w.checkConsistency(ctx, view)
	}
	if err != nil {
		return nil, ignoreError(err, bucket.ErrNotFound)
	}
	return view, nil
}

// createEpochs writes the missing ones of the certificates after archivedEpoch. certificates begins with that of epoch 1.
func (w *writer) createEpochs(ctx context.Context, certificates []verify.Certificate, archivedEpoch uint32) error {
	var epochs []uint32
	for epoch := archivedEpoch + 1; int(epoch) <= len(certificates); epoch++ {
		epochs = append(epochs, epoch)
	}
	return runConcurrently(ctx, epochs, func(ctx context.Context, epoch uint32) error {
		return createJSON(ctx, w.objects, w.log.GetEpochKey(epoch), certificates[epoch-1])
	})
}

func (w *writer) requestBackfill(ctx context.Context, endIndex uint64) error {
	key := w.log.GetKey(archive.BackfillName)
	stored, version, err := archive.ReadJSON[archive.Backfill](ctx, w.objects, key)
	if err != nil && !archive.IsDamage(err) {
		return err
	}
	return putJSON(ctx, w.objects, key, archive.Backfill{EndIndex: max(stored.EndIndex, endIndex)}, version)
}

// backfillRecords uploads the next part of the records that precede the first checkpoint.
func (w *writer) backfillRecords(ctx context.Context) error {
	view, err := w.readConsistentView(ctx)
	if view == nil {
		return err
	}
	key := w.log.GetKey(archive.BackfillName)
	gap, version, err := archive.ReadJSON[archive.Backfill](ctx, w.objects, key)
	if archive.IsDamage(err) {
		return w.requestBackfill(ctx, archive.GetBundleStart(view.Checkpoint.Size))
	} else if err != nil {
		return err
	}
	if w.setGauge("backfill", gap.EndIndex-min(gap.NextIndex, gap.EndIndex)); gap.NextIndex >= gap.EndIndex {
		return nil
	}
	end := min(gap.NextIndex+stepRecordCount, gap.EndIndex)
	if err := runConcurrently(ctx, listFullTiles(gap.NextIndex, end), w.createMissingTile); err != nil {
		return err
	}
	return putJSON(ctx, w.objects, key, archive.Backfill{NextIndex: end, EndIndex: gap.EndIndex}, version)
}

func listFullTiles(oldSize, newSize uint64) (tiles []tlog.Tile) {
	for _, tile := range archive.ListNewTiles(oldSize, newSize) {
		if tile.W == archive.BundleSize {
			tiles = append(tiles, tile)
		}
	}
	return tiles
}

func (w *writer) createMissingTile(ctx context.Context, tile tlog.Tile) error {
	if exists, err := w.objects.HasObject(ctx, w.log.GetTileKey(tile)); exists || err != nil {
		return err
	}
	return w.createTile(ctx, tile)
}

// createTile never overwrites. Every archiver derives the same content, so any other content is an error.
func (w *writer) createTile(ctx context.Context, tile tlog.Tile) error {
	content, err := w.buildTile(ctx, tile)
	if err != nil {
		return err
	}
	key := w.log.GetTileKey(tile)
	if err := w.objects.Put(ctx, key, content, bucket.Absent); !errors.Is(err, bucket.ErrConflict) {
		return err
	}
	stored, _, err := w.objects.Get(ctx, key, int64(len(content)))
	if errors.Is(err, bucket.ErrNotFound) {
		return bucket.ErrConflict
	}
	if err == nil && !bytes.Equal(stored, content) {
		return fmt.Errorf("%s: %w: it differs from the cluster's log; move it away to have it written again", key, archive.ErrCorrupt)
	}
	return err
}

// deletePartialTiles deletes the prefixes of tile if that is full.
func (w *writer) deletePartialTiles(ctx context.Context, tile tlog.Tile) error {
	if tile.W < archive.BundleSize {
		return nil
	}
	directory := w.log.GetTileKey(tile) + ".p"
	names, err := w.objects.List(ctx, directory, "", archive.BundleSize)
	return errors.Join(err, runConcurrently(ctx, names, func(ctx context.Context, name string) error {
		return w.objects.Delete(ctx, path.Join(directory, name))
	}))
}

func runConcurrently[Item any](ctx context.Context, items []Item, process func(context.Context, Item) error) error {
	return runLimited(ctx, maxConcurrentRequests, items, process)
}

func runLimited[Item any](ctx context.Context, concurrency int, items []Item, process func(context.Context, Item) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, item := range items {
		if groupContext.Err() == nil {
			group.Go(func() error { return process(groupContext, item) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func putJSON(ctx context.Context, objects bucket.Bucket, key string, value any, expected bucket.Version) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return objects.Put(ctx, key, content, expected)
}

// createJSON writes value unless key exists.
func createJSON(ctx context.Context, objects bucket.Bucket, key string, value any) error {
	if exists, err := objects.HasObject(ctx, key); exists || err != nil {
		return err
	}
	return ignoreError(putJSON(ctx, objects, key, value, bucket.Absent), bucket.ErrConflict)
}

func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}
