package archiver

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/archive/bucket"
)

// cachingMount returns the first content that it has read of each object.
type cachingMount struct {
	bucket.Bucket
	contents map[string][]byte
}

func (m cachingMount) Get(ctx context.Context, key string, maxBytes int64) (_ []byte, _ bucket.Version, err error) {
	if m.contents[key] == nil {
		m.contents[key], _, err = m.Bucket.Get(ctx, key, maxBytes)
	}
	return m.contents[key], "cached", err
}

func TestSecondMountWithACacheIsNoSecondCopy(t *testing.T) {
	first, err := bucket.Open("file://" + t.TempDir())
	require.NoError(t, err)
	second := cachingMount{first, map[string][]byte{}}
	task := &identityTask{writer: &writer{bucketName: "b", objects: first, otherBuckets: []*otherBucket{{url: "a", objects: second}}}}
	require.NoError(t, task.ensureIdentity(t.Context()))
	require.NoError(t, task.ensureIdentity(t.Context()))
	_, err = archive.CheckSecondCopy(t.Context(), 0, []bucket.Reader{first, second})
	require.ErrorIs(t, err, archive.ErrSameBucket)
	require.ErrorIs(t, task.ensureIdentity(t.Context()), archive.ErrSameBucket)
}
