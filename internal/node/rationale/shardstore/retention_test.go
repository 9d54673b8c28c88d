package shardstore

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/node/storage"
	"github.com/lorvane/quorate/internal/testutil/rationaletest"
)

// writeCounter counts the bytes that are written to shard files.
type writeCounter struct {
	vfs.FS
	byteCount *atomic.Int64
}

func (c writeCounter) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err == nil && strings.HasSuffix(name, FileSuffix) {
		file = countedFile{file, c.byteCount}
	}
	return file, err
}

func (c writeCounter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(name, category)
	return c.wrapFile(name, file, err)
}

func (c writeCounter) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(name, category, options...)
	return c.wrapFile(name, file, err)
}

type countedFile struct {
	vfs.File
	byteCount *atomic.Int64
}

func (f countedFile) WriteAt(content []byte, offset int64) (int, error) {
	f.byteCount.Add(int64(len(content)))
	return f.File.WriteAt(content, offset)
}

// A shard stands for 4 MiB, and the cutoff follows 750 claims a second in steps of 15 s.
func TestSteadyEvictionWritesLittle(t *testing.T) {
	t.Parallel()
	const stepShardCount, keptShardCount, stepCount, shardBytes = 50, 225, 8, 6000
	counter := writeCounter{vfs.NewMem(), new(atomic.Int64)}
	store := openTestStore(t, counter)
	defer store.Close()
	store.fileBytes = DefaultFileBytes >> 22 * 2 * storage.PageBytes
	appendTestShards(t, store, 0, keptShardCount)
	var droppingBytes int64
	for step := range stepCount {
		end := keptShardCount + (step+1)*stepShardCount
		appendTestShards(t, store, end-stepShardCount, end)
		counter.byteCount.Store(0)
		require.NoError(t, store.DropSegments(t.Context(), uint64(end-keptShardCount)))
		droppingBytes += counter.byteCount.Load()
	}
	const droppedCount = stepCount * stepShardCount
	require.Equal(t, rationaletest.ListRange(droppedCount, droppedCount+keptShardCount), listStoredNumbers(t, store, droppedCount+keptShardCount))
	require.Less(t, droppingBytes, int64(droppedCount*shardBytes/4))
}
