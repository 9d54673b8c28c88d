package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// journalingFile counts the syncs that follow a growth of the file, and delays each by commitDuration.
type journalingFile struct {
	vfs.File
	commitDuration   time.Duration
	size, syncedSize int64
	commitCount      int
}

func (f *journalingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.size = max(f.size, offset+int64(len(data)))
	return len(data), nil
}

func (f *journalingFile) SyncData() error {
	if f.size > f.syncedSize {
		f.syncedSize, f.commitCount = f.size, f.commitCount+1
		time.Sleep(f.commitDuration)
	}
	return nil
}

func TestOnlyASlowDiskGetsPreallocatedFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 100
		fast, slow := &journalingFile{commitDuration: time.Millisecond}, &journalingFile{commitDuration: slowAppendDuration}
		for _, file := range []*journalingFile{fast, slow} {
			var appender Appender
			for index := range int64(writeCount) {
				require.NoError(t, appender.WritePages(file, AllocatePages(1), index*PageBytes))
			}
		}
		require.EqualValues(t, writeCount*PageBytes, fast.size)
		require.Equal(t, 2, slow.commitCount)
	})
}
