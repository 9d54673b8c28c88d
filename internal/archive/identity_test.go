package archive

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/bucket"
)

// identitySequence is a bucket whose reads return the next of ids.
type identitySequence struct {
	bucket.Reader
	ids         []string
	isVersioned bool
}

func (b *identitySequence) IsVersioned(context.Context) (bool, error) { return b.isVersioned, nil }

func (b *identitySequence) Get(context.Context, string, int64) ([]byte, bucket.Version, error) {
	if len(b.ids) == 0 {
		return nil, bucket.Absent, bucket.ErrNotFound
	}
	id := b.ids[0]
	b.ids = b.ids[1:]
	return fmt.Appendf(nil, `{"id":%q}`, id), "1", nil
}

func TestOnlyDistinctIDsOrVersioningProveASecondCopy(t *testing.T) {
	for name, test := range map[string]struct {
		urlCount             int
		readIDs, expectedIDs []string
		isVersioned          bool
		expectedErr          error
	}{
		"two buckets":                    {urlCount: 2, readIDs: []string{"a", "b", "a"}, expectedIDs: []string{"a", "b"}},
		"an alias":                       {urlCount: 2, readIDs: []string{"a", "a", "a"}, expectedErr: ErrSameBucket},
		"an alias during a replacement":  {urlCount: 2, readIDs: []string{"a", "b", "b"}, expectedErr: ErrSameBucket},
		"an alias of a versioned bucket": {urlCount: 2, readIDs: []string{"a", "a", "a", "a"}, isVersioned: true, expectedIDs: []string{"a"}},
		"a bucket without an ID":         {urlCount: 2, readIDs: []string{"a"}, expectedErr: bucket.ErrNotFound},
		"an unversioned bucket":          {urlCount: 1, readIDs: []string{"a"}, expectedErr: ErrSingleCopy},
		"a versioned bucket":             {urlCount: 1, readIDs: []string{"a"}, isVersioned: true, expectedIDs: []string{"a"}},
	} {
		objects := &identitySequence{ids: test.readIDs, isVersioned: test.isVersioned}
		ids, err := CheckSecondCopy(t.Context(), 0, []bucket.Reader{objects, objects}[:test.urlCount])
		require.ErrorIs(t, err, test.expectedErr, name)
		require.Equal(t, test.expectedIDs, ids, name)
	}
}
