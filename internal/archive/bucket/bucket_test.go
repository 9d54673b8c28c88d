package bucket_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/archive/bucket"
	"github.com/lorvane/quorate/internal/testutil/testbucket"
)

func TestReadsAreBounded(t *testing.T) {
	objects, ctx := testbucket.Open(t), t.Context()
	for _, key := range []string{"d/a", "d/b", "d/c"} {
		require.NoError(t, objects.Put(ctx, key, []byte("content"), bucket.Absent))
	}
	_, _, err := objects.Get(ctx, "d/a", 6)
	require.ErrorContains(t, err, "d/a: the object has 7 bytes")
	names, err := objects.List(ctx, "d", "a", 1)
	require.NoError(t, err)
	require.Equal(t, []string{"b"}, names)
	require.NoError(t, objects.Delete(ctx, "d/a"))
	_, _, err = objects.Get(ctx, "d/a", 7)
	require.ErrorIs(t, err, bucket.ErrNotFound)
}

func TestOneOfConcurrentWritesSucceeds(t *testing.T) {
	objects, version := testbucket.Open(t), bucket.Absent
	for round := range byte(5) {
		var writers sync.WaitGroup
		var successCount atomic.Int32
		for index := range byte(8) {
			writers.Go(func() {
				if err := objects.Put(t.Context(), "key", []byte{round, index}, version); err == nil {
					successCount.Add(1)
				} else {
					assert.ErrorIs(t, err, bucket.ErrConflict)
				}
			})
		}
		writers.Wait()
		require.EqualValues(t, 1, successCount.Load())
		var err error
		_, version, err = objects.Get(t.Context(), "key", 2)
		require.NoError(t, err)
	}
}

func TestOpenRejectsInvalidURLs(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for url, expected := range map[string]string{
		"/archive": "neither", "file://relative": "absolute", "s3://key:secret@name": "credentials", "s3://name?zone=a": "unknown", "s3://name": "AWS_ACCESS_KEY_ID",
	} {
		_, err := bucket.Open(url)
		require.ErrorContains(t, err, expected)
	}
}
