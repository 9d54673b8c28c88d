package archiver

import (
	"bytes"
	"context"
	"errors"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

// readBackBundleCount is the number of bundles whose content a step of the scrub verifies. Each has about 250 KB.
const readBackBundleCount = 16

// scrubRecords uploads again what the bucket has lost of the manifest and the epochs, and checks the next parts of the log.
func (w *writer) scrubRecords(ctx context.Context) error {
	if err := createJSON(ctx, w.objects, archive.GetManifestKey(w.committee, w.generation), w.log.Manifest); err != nil {
		return err
	}
	view, err := w.readConsistentView(ctx)
	if view == nil {
		return err
	}
	last, _, err := w.readCertificate(ctx, view.Checkpoint.Size-1)
	if err == nil {
		err = w.createEpochs(ctx, last.Epochs, 0)
	}
	if err != nil {
		return err
	}
	return errors.Join(w.createMissingTiles(ctx, view), w.scrubPacks(ctx, archive.RecordReadBackCursor, view.Checkpoint.Size, readBackBundleCount,
		func(ctx context.Context, first, _ uint64) (bool, error) {
			return true, w.repairBundle(ctx, view, first)
		}))
}

// createMissingTiles covers the partial tiles of view and the next part of its log.
func (w *writer) createMissingTiles(ctx context.Context, view *archive.View) error {
	key, size := w.log.GetKey(archive.ScrubName), view.Checkpoint.Size
	cursor, version, err := archive.ReadJSON[archive.Cursor](ctx, w.objects, key)
	if err != nil && !archive.IsDamage(err) {
		return err
	}
	end := min(cursor.NextIndex+stepRecordCount, size)
	if err := runConcurrently(ctx, append(archive.ListPartialTiles(size), listFullTiles(min(cursor.NextIndex, end), end)...), w.createMissingTile); err != nil {
		return err
	}
	if end == size {
		end = 0
	}
	if end == cursor.NextIndex {
		return nil
	}
	return putJSON(ctx, w.objects, key, archive.Cursor{NextIndex: end}, version)
}

// repairBundle replaces the altered ones of the tiles that hold or prove the bundle at firstIndex. The cluster's log must extend that of view.
func (w *writer) repairBundle(ctx context.Context, view *archive.View, firstIndex uint64) error {
	// The other scrub and the backfill upload missing tiles.
	if _, err := view.ReadBundle(ctx, firstIndex); !errors.Is(err, archive.ErrCorrupt) {
		return ignoreError(err, bucket.ErrNotFound)
	}
	size := view.Checkpoint.Size
	tiles := archive.ListPartialTiles(size)
	for level, hashIndex, hashCount := 0, firstIndex, size; hashIndex/archive.BundleSize < hashCount/archive.BundleSize; level++ {
		hashIndex, hashCount = hashIndex/archive.BundleSize, hashCount/archive.BundleSize
		if tiles = append(tiles, tlog.Tile{H: archive.TileHeight, L: level, N: int64(hashIndex), W: archive.BundleSize}); level == 0 {
			tiles = append(tiles, archive.GetBundleTile(firstIndex, size))
		}
	}
	return runConcurrently(ctx, tiles, w.replaceAlteredTile)
}

func (w *writer) replaceAlteredTile(ctx context.Context, tile tlog.Tile) error {
	content, err := w.buildTile(ctx, tile)
	if err != nil {
		return err
	}
	key := w.log.GetTileKey(tile)
	stored, version, err := w.objects.Get(ctx, key, archive.MaxObjectBytes)
	if err = ignoreError(err, bucket.ErrNotFound); err != nil || bytes.Equal(stored, content) {
		return err
	}
	w.Logger.Warn("replacing a tile that differs from the certified log", "archive", w.bucketName, "key", key)
	return w.objects.Put(ctx, key, content, version)
}
