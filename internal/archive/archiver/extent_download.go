package archiver

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/archive"
)

// A lagging bucket that has waited downloadTimeout for the other asks only the nodes for downloadRetryDelay.
const (
	downloadTimeout    = fastPackDuration
	downloadRetryDelay = 30 * time.Second
)

// downloadExtents gives the evicted ones of extents, which are in record order, their content from the bucket that has stored them.
// Each must have the digest with which this process has built it, so none is decoded, and that bucket is not trusted.
// It returns the names of the buckets whose requests have failed.
func (w *writer) downloadExtents(ctx context.Context, extents []*borrowedExtent) (failedNames []string) {
	byPart := map[storedExtent][]*borrowedExtent{}
	for _, extent := range extents {
		if part := (storedExtent{bucketName: extent.stored.bucketName, partKey: extent.stored.partKey}); extent.isEvicted() && part.partKey != "" {
			byPart[part] = append(byPart[part], extent)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	var (
		downloads sync.WaitGroup
		mutex     sync.Mutex
	)
	for part, extents := range byPart {
		downloads.Go(func() {
			if err := w.downloadRange(ctx, part, extents); err != nil && !archive.IsDamage(err) {
				mutex.Lock()
				defer mutex.Unlock()
				failedNames = append(failedNames, part.bucketName)
			}
		})
	}
	downloads.Wait()
	return failedNames
}

// downloadRange reads extents, which are all in part, with one request.
func (w *writer) downloadRange(ctx context.Context, part storedExtent, extents []*borrowedExtent) error {
	position := slices.IndexFunc(w.otherBuckets, func(other *otherBucket) bool { return other.url == part.bucketName })
	if position < 0 {
		return nil
	}
	objects, err := w.otherBuckets[position].openObjects(w.OpenBucket)
	if err != nil {
		return err
	}
	first, last := extents[0].stored.offset, extents[len(extents)-1]
	downloaded := make([]byte, last.stored.offset+last.location.Length-first)
	if err := objects.GetRange(ctx, part.partKey, first, downloaded); err != nil {
		return err
	}
	// Only the verified extents are kept, without what lies between them.
	content := downloaded[:0]
	for _, extent := range extents {
		if sealed := downloaded[extent.stored.offset-first:][:extent.location.Length]; sha256.Sum256(sealed) == extent.digest {
			extent.part, extent.location.Offset = &content, int64(len(content))
			content = append(content, sealed...)
		}
	}
	return nil
}
