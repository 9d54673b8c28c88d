package eviction

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

// bucketCopies describes buckets in which the loss of one object or credential leaves a copy.
type bucketCopies struct {
	// digest covers the log generation and the IDs of the buckets.
	digest [sha256.Size]byte
	// recordCount is the number of records that the archiver has passed in every bucket. It proves no content.
	recordCount uint64
}

// inspectCopies returns nil without an error for a single unversioned bucket.
func (b *Buckets) inspectCopies(ctx context.Context, urls []string, generation uint32) (*bucketCopies, error) {
	var readers []bucket.Reader
	for _, url := range urls {
		opened, err := b.openSource(url)
		if err != nil {
			return nil, err
		}
		readers = append(readers, opened.objects)
	}
	ids, err := archive.CheckSecondCopy(ctx, b.committee, readers)
	if errors.Is(err, archive.ErrSingleCopy) && len(urls) == 1 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	slices.Sort(ids)
	copies := &bucketCopies{digest: sha256.Sum256(fmt.Appendf(nil, "%d %q", generation, ids)), recordCount: math.MaxUint64}
	for _, objects := range readers {
		recordCount, err := archive.ReadCursor(ctx, objects, b.committee, generation, archive.RecentCursor)
		if err != nil {
			return nil, err
		}
		copies.recordCount = min(copies.recordCount, recordCount)
	}
	return copies, nil
}
