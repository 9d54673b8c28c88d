package bucket_test

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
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
	content := make([]byte, 3)
	err = objects.GetRange(ctx, "d/a", 2, content)
	require.NoError(t, err)
	require.Equal(t, "nte", string(content))
	err = objects.GetRange(ctx, "d/a", 5, make([]byte, 3))
	require.Error(t, err)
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
		var successCount, winner atomic.Int32
		for index := range byte(8) {
			writers.Go(func() {
				// SeaweedFS admits one waiting writer of a key every second or two, so the last ones exceed the request timeout.
				err := context.DeadlineExceeded
				for attempt := 0; attempt < 3 && errors.Is(err, context.DeadlineExceeded); attempt++ {
					err = objects.Put(t.Context(), "key", []byte{round, index}, version)
				}
				if err == nil {
					successCount.Add(1)
					winner.Store(int32(index))
				} else {
					assert.ErrorIs(t, err, bucket.ErrConflict)
				}
			})
		}
		writers.Wait()
		require.EqualValues(t, 1, successCount.Load())
		content, storedVersion, err := objects.Get(t.Context(), "key", 2)
		require.NoError(t, err)
		require.Equal(t, []byte{round, byte(winner.Load())}, content, "a write that has failed or timed out must have no effect")
		version = storedVersion
	}
}

func TestDeletedVersionsAreGoneUnlessTheyAreNeeded(t *testing.T) {
	endpoint := os.Getenv("QUORATE_TEST_S3_ENDPOINT")
	if endpoint == "" {
		t.Skip("the test needs scripts/with-s3-server.sh")
	}
	ctx, prefix := t.Context(), rand.Text()
	objects, err := bucket.Open("s3://quorate-versioned/" + prefix + "?endpoint=" + endpoint)
	require.NoError(t, err)
	for opened, expected := range map[bucket.Bucket]bool{objects: true, testbucket.Open(t): false} {
		isVersioned, err := opened.IsVersioned(ctx)
		require.NoError(t, err)
		require.Equal(t, expected, isVersioned)
	}
	for _, content := range []string{"old", "key", "new"} {
		_, version, _ := objects.Get(ctx, "key", 3)
		require.NoError(t, objects.Put(ctx, "key", []byte(content), version))
	}
	inspector, err := minio.New(strings.TrimPrefix(endpoint, "http://"), &minio.Options{Creds: credentials.NewEnvAWS()})
	require.NoError(t, err)
	countVersions := func() int {
		return len(slices.Collect(inspector.ListObjectsIter(ctx, "quorate-versioned", minio.ListObjectsOptions{Prefix: prefix + "/key", WithVersions: true})))
	}
	var earlierContents []string
	require.NoError(t, objects.VisitEarlierVersions(ctx, "key", 3, func(_ string, content []byte) { earlierContents = append(earlierContents, string(content)) }))
	require.Equal(t, []string{"key", "old"}, earlierContents)
	require.Equal(t, 3, countVersions())
	require.NoError(t, objects.DeleteEarlierVersions(ctx, "key", 3, func(_ string, content []byte) bool { return string(content) == "key" }))
	require.Equal(t, 2, countVersions())
	content, _, err := objects.Get(ctx, "key", 3)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
	require.NoError(t, objects.DeleteAllVersions(ctx, "key"))
	require.Zero(t, countVersions())
}

func TestDeleteAllVersionsRemovesAnUnversionedObject(t *testing.T) {
	objects, ctx := testbucket.Open(t), t.Context()
	require.NoError(t, objects.Put(ctx, "d/a", []byte("content"), bucket.Absent))
	for range 2 {
		require.NoError(t, objects.DeleteAllVersions(ctx, "d/a"))
		_, _, err := objects.Get(ctx, "d/a", 7)
		require.ErrorIs(t, err, bucket.ErrNotFound)
	}
}

const writerDirectoryVariable = "QUORATE_TEST_WRITER_DIRECTORY"

func TestKilledWriterLeavesNoContentAfterTheNextPut(t *testing.T) {
	directory := cmp.Or(os.Getenv(writerDirectoryVariable), t.TempDir())
	objects, err := bucket.Open("file://" + directory)
	require.NoError(t, err)
	putContent := func(content []byte) {
		_, version, _ := objects.Get(t.Context(), "index", 1<<30)
		require.NoError(t, objects.Put(t.Context(), "index", content, version))
	}
	for os.Getenv(writerDirectoryVariable) != "" {
		putContent(bytes.Repeat([]byte("erased key"), 1<<20))
	}
	countTemporaryFiles := func() int {
		paths, _ := filepath.Glob(filepath.Join(directory, ".*", "*", "*"))
		return len(paths)
	}
	for countTemporaryFiles() == 0 {
		writer := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		writer.Env = append(os.Environ(), writerDirectoryVariable+"="+directory, "TMPDIR="+t.TempDir())
		require.NoError(t, writer.Start())
		require.Eventually(t, func() bool { return countTemporaryFiles() > 0 }, time.Minute, 100*time.Microsecond)
		require.NoError(t, writer.Process.Kill())
		require.Error(t, writer.Wait())
	}
	putContent([]byte("tombstone"))
	require.Zero(t, countTemporaryFiles())
}

func TestOpenRejectsInvalidURLs(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_ACCESS_KEY", "")
	credentialsPath := filepath.Join(t.TempDir(), "credentials")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", credentialsPath)
	require.NoError(t, os.WriteFile(credentialsPath, []byte("[first]\naws_access_key_id=a\naws_secret_access_key=b\n"), 0o600))
	_, err := bucket.Open("s3://name?profile=first")
	require.NoError(t, err)
	for url, expected := range map[string]string{
		"/archive": "neither", "file://relative": "absolute", "s3://key:secret@name": "credentials", "s3://name?zone=a": "unknown", "s3://name": "AWS_ACCESS_KEY_ID",
		"s3://name?profile=second": "has no keys",
	} {
		_, err := bucket.Open(url)
		require.ErrorContains(t, err, expected)
	}
}

func TestMissingDirectoryIsNoEmptyBucket(t *testing.T) {
	objects, err := bucket.Open("file://" + filepath.Join(t.TempDir(), "unmounted"))
	require.NoError(t, err)
	ctx := t.Context()
	_, _, getErr := objects.Get(ctx, "d/a", 1)
	rangeErr := objects.GetRange(ctx, "d/a", 0, make([]byte, 1))
	_, statErr := objects.HasObject(ctx, "d/a")
	_, listErr := objects.List(ctx, "d", "", 1)
	for _, err := range []error{getErr, rangeErr, statErr, listErr, objects.Delete(ctx, "d/a"), objects.DeleteAllVersions(ctx, "d/a")} {
		require.ErrorIs(t, err, bucket.ErrUnavailable)
		require.NotErrorIs(t, err, bucket.ErrNotFound)
	}

	require.NoError(t, objects.CreateRoot(ctx))
	_, _, err = objects.Get(ctx, "d/a", 1)
	require.ErrorIs(t, err, bucket.ErrNotFound)
}
