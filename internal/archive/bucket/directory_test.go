package bucket

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Every writer holds the lock of earlier releases at once, so it excludes nobody, as on a network file system.
func TestWritersThatShareNoFileLockLoseNoUpdateAndMixNoObjects(t *testing.T) {
	const writerCount, incrementCount = 4, 25
	objects, ctx := directoryBucket{t.TempDir()}, t.Context()
	held, err := excludeLegacyWriters(ctx, objects.root)
	require.NoError(t, err)
	defer held.Close()
	var writers sync.WaitGroup
	for writer := range 2 * writerCount {
		key := []string{"first", "second"}[writer%2]
		writers.Go(func() {
			for remaining := incrementCount; remaining > 0; {
				content, version, _ := objects.Get(ctx, key, 100)
				count, _ := strconv.Atoi(string(content[min(len(key), len(content)):]))
				if err := objects.Put(ctx, key, []byte(key+strconv.Itoa(count+1)), version); !errors.Is(err, ErrConflict) {
					assert.NoError(t, err)
					remaining--
				}
			}
		})
	}
	writers.Wait()
	for _, key := range []string{"first", "second"} {
		content, _, err := objects.Get(ctx, key, 100)
		require.NoError(t, err)
		require.Equal(t, key+strconv.Itoa(writerCount*incrementCount), string(content))
	}
}

func TestPausedWriterNeitherBlocksAnotherNorWritesLate(t *testing.T) {
	t.Parallel()
	objects := directoryBucket{t.TempDir()}
	pausedFile := filepath.Join(objects.getLockPath("key"), "paused")
	require.NoError(t, os.Mkdir(filepath.Join(objects.root, stagingName), 0o750))
	require.NoError(t, writeNewFile(pausedFile, []byte("old")))
	require.NoError(t, objects.Put(t.Context(), "key", []byte("new"), Absent))
	require.ErrorIs(t, os.Rename(pausedFile, objects.getPath("key")), os.ErrNotExist)
}

func TestPutDoesNotCreateARenamedRootAgain(t *testing.T) {
	root := filepath.Join(t.TempDir(), "bucket")
	require.NoError(t, os.Mkdir(root, 0o750))
	objects, err := Open("file://" + root)
	require.NoError(t, err)
	require.NoError(t, objects.Put(t.Context(), "first", []byte("content"), Absent))
	require.NoError(t, os.Rename(root, root+".renamed"))
	for _, key := range []string{"second", "directory/third"} {
		assert.ErrorIs(t, objects.Put(t.Context(), key, []byte("content"), Absent), ErrUnavailable)
	}
	assert.NoDirExists(t, root)
}

func TestCallOnAHungDirectoryEndsWithItsContext(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Opening a pipe blocks until it has a writer.
	path := filepath.Join(directory, "key")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	objects, err := Open("file://" + directory)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), lockTimeout/10)
	defer cancel()
	_, _, err = objects.Get(ctx, "key", 1)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}
