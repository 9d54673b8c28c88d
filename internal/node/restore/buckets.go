package restore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

// fallbackReader takes an object that its Reader does not supply from others.
type fallbackReader struct {
	bucket.Reader
	others []bucket.Reader
}

func (r fallbackReader) Get(ctx context.Context, key string, maxBytes int64) ([]byte, bucket.Version, error) {
	content, version, err := r.Reader.Get(ctx, key, maxBytes)
	for index := 0; index < len(r.others) && err != nil; index++ {
		if content, version, otherErr := r.others[index].Get(ctx, key, maxBytes); otherErr == nil {
			return content, version, nil
		}
	}
	return content, version, err
}

// replicatedView holds views of one checkpoint, each of which prefers another bucket.
type replicatedView []*archive.View

func newReplicatedView(view *archive.View, buckets []bucket.Reader) (copies replicatedView) {
	for index, objects := range buckets {
		copies = append(copies, view.WithObjects(fallbackReader{objects, slices.Delete(slices.Clone(buckets), index, index+1)}))
	}
	return copies
}

// readAny returns the first result of read that has no error.
func readAny[Value any](copies replicatedView, read func(*archive.View) (Value, error)) (value Value, failures error) {
	for _, view := range copies {
		value, err := read(view)
		if err == nil {
			return value, nil
		}
		failures = errors.Join(failures, err)
	}
	return value, failures
}

// readSnapshot returns the newest intact snapshot of any bucket, or nil if they list none.
func (copies replicatedView) readSnapshot(ctx context.Context) (newest *archive.Snapshot, failure error) {
	for _, view := range copies {
		snapshot, err := view.ReadSnapshot(ctx)
		if failure = cmp.Or(failure, err); snapshot != nil && (newest == nil || snapshot.CommitIndex > newest.CommitIndex) {
			newest = snapshot
		}
	}
	if newest != nil {
		return newest, nil
	}
	return nil, failure
}
