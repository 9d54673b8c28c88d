package archiver

import (
	"context"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/archive"
)

const (
	uploadCursorName = "upload.json"
	// uploadRecordCount is the most work that a failure repeats.
	uploadRecordCount    = 32 * archive.BundleSize
	maxConcurrentUploads = 32
)

// uploadCursor states that the bucket has the full tiles that end in (FirstIndex, NextIndex], for the log whose first NextIndex
// records have Root. Nodes keep only their newest checkpoint, so no checkpoint can record the progress through a backlog.
type uploadCursor struct {
	FirstIndex uint64       `json:"first_index"`
	NextIndex  uint64       `json:"next_index"`
	Root       claim.Digest `json:"root"`
}

// uploadBacklog uploads the full tiles after the checkpoint of archivedSize records, until at most uploadRecordCount records remain.
// It returns the number of records whose full tiles the bucket has, and a size of the log that is at least as large.
func (w *writer) uploadBacklog(ctx context.Context, archivedSize, size uint64) (uploadedSize, newSize uint64, err error) {
	key := w.log.GetKey(uploadCursorName)
	for uploadedSize = archivedSize; size-uploadedSize > uploadRecordCount; {
		cursor, version, err := archive.ReadJSON[uploadCursor](ctx, w.objects, key)
		if err != nil && !archive.IsDamage(err) {
			return 0, 0, err
		}
		if err == nil && cursor.FirstIndex <= archivedSize && cursor.NextIndex > uploadedSize && cursor.NextIndex <= size {
			if root, err := w.computeRoot(ctx, cursor.NextIndex); err != nil {
				return 0, 0, err
			} else if root == cursor.Root {
				if err := w.confirmUploads(ctx, archivedSize, cursor.NextIndex); err != nil {
					return 0, 0, err
				}
				uploadedSize = cursor.NextIndex
				continue
			}
		}
		cursor = uploadCursor{FirstIndex: archivedSize, NextIndex: archive.GetBundleStart(uploadedSize + uploadRecordCount)}
		if err := runLimited(ctx, maxConcurrentUploads, listFullTiles(uploadedSize, cursor.NextIndex), w.createTile); err != nil {
			return 0, 0, err
		}
		if cursor.Root, err = w.computeRoot(ctx, cursor.NextIndex); err != nil {
			return 0, 0, err
		}
		if err := putJSON(ctx, w.objects, key, cursor, version); err != nil {
			return 0, 0, err
		}
		latestSize, err := w.Source.GetLogSize(ctx, w.committee)
		if err != nil {
			return 0, 0, err
		}
		uploadedSize, size = cursor.NextIndex, max(size, latestSize)
	}
	return uploadedSize, size, nil
}

// confirmUploads uploads the missing ones of the full tiles that end in (firstIndex, endIndex]. An uploadCursor can outlive
// its tiles, and the next checkpoint lets payments pass on their records. A call after a failure repeats only one step.
func (w *writer) confirmUploads(ctx context.Context, firstIndex, endIndex uint64) error {
	confirmed := &w.confirmedUploads
	if confirmed.FirstIndex != firstIndex {
		*confirmed = uploadCursor{FirstIndex: firstIndex, NextIndex: firstIndex}
	}
	for confirmed.NextIndex < endIndex {
		nextIndex := min(confirmed.NextIndex+uploadRecordCount, endIndex)
		if err := runLimited(ctx, maxConcurrentUploads, listFullTiles(confirmed.NextIndex, nextIndex), w.createMissingTile); err != nil {
			return err
		}
		confirmed.NextIndex = nextIndex
	}
	return nil
}
