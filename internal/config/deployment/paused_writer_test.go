package deployment

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPausedWriterOfACheckpointBlocksNoOther(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, WriteTrustedCheckpoint(directory, 0, 0, 0, 1, TrustedCheckpoint{}))
	checkpointDirectory := GetTrustedCheckpointDirectory(directory, 0)
	paused, err := os.Open(checkpointDirectory)
	require.NoError(t, err)
	defer paused.Close()
	require.NoError(t, syscall.Flock(int(paused.Fd()), syscall.LOCK_SH))
	checkCount := 0
	err = writeFileIf(filepath.Join(checkpointDirectory, "0000-00000000000000000003.json"), []byte("{}"), func() error {
		if checkCount++; checkCount > 1 {
			return ErrNewerTrustedCheckpoint
		}
		// The pause follows a check that has passed.
		return WriteTrustedCheckpoint(directory, 0, 0, 1, 2, TrustedCheckpoint{Checkpoint: "other"})
	})
	require.ErrorIs(t, err, ErrNewerTrustedCheckpoint)
	saved, err := ReadTrustedCheckpoint(directory, 0)
	require.NoError(t, err)
	require.Equal(t, "other", saved.Checkpoint)
	entries, err := os.ReadDir(checkpointDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestOneOfTheConcurrentWritersExtendsACheckpoint(t *testing.T) {
	const writerCount, roundCount = 4, 50
	directory, previousSize := t.TempDir(), uint64(0)
	for range roundCount {
		var (
			writers    sync.WaitGroup
			savedCount atomic.Int32
		)
		for offset := range uint64(writerCount) {
			writers.Go(func() {
				size := previousSize + 1 + offset
				err := WriteTrustedCheckpoint(directory, 0, 0, previousSize, size, TrustedCheckpoint{Checkpoint: strconv.FormatUint(size, 10)})
				if !errors.Is(err, ErrNewerTrustedCheckpoint) && assert.NoError(t, err) {
					savedCount.Add(1)
				}
			})
		}
		writers.Wait()
		require.EqualValues(t, 1, savedCount.Load())
		saved, err := ReadTrustedCheckpoint(directory, 0)
		require.NoError(t, err)
		previousSize, err = strconv.ParseUint(saved.Checkpoint, 10, 64)
		require.NoError(t, err)
	}
}
