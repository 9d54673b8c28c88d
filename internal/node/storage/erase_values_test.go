package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/sim/faultfs"
)

// generateArchiveRow returns an incompressible value that is stored in a table, a blob file or a value file.
func generateArchiveRow(number int) (key, value []byte) {
	value = make([]byte, []int{minBlobValueBytes / 2, 2 * minBlobValueBytes, minLoggedValueBytes}[number%3])
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(value)
	return fmt.Appendf(nil, "a%02d", number), value
}

func putArchiveRows(t *testing.T, store kv.Store, numbers []int) {
	for _, number := range numbers {
		batch := store.NewBatch()
		batch.Put(generateArchiveRow(number))
		require.NoError(t, batch.Commit())
	}
	require.NoError(t, store.Sync())
}

func listFilesWithRow(t *testing.T, disk *vfs.MemFS, number int) []string {
	// The copy keeps its files while Pebble unlinks the originals.
	copied := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
	_, value := generateArchiveRow(number)
	return slices.DeleteFunc(listStoreFiles(t, copied, ""), func(path string) (lacksRow bool) {
		if information, err := disk.Stat(path); err != nil || information.IsDir() {
			return true
		}
		faultfs.EditFile(t, copied, path, func(content []byte) []byte {
			lacksRow = !bytes.Contains(content, value)
			return content
		})
		return lacksRow
	})
}

func TestErasureLeavesNoDeletedValueInAnyFile(t *testing.T) {
	t.Parallel()
	const rowCount, deletedCount = 60, 30
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk)
	// The order is random, because a back-fill or a repair writes old keys to new files.
	for numbers := range slices.Chunk(rand.New(rand.NewPCG(1, 2)).Perm(rowCount), 20) {
		require.NoError(t, directory.database.engine.Flush())
		completeValueFiles(directory.database)
		putArchiveRows(t, directory.Store, numbers)
	}
	deleteRange(t, directory.Store, "a", fmt.Sprint("a", deletedCount))
	for number := range deletedCount {
		require.NotEmpty(t, listFilesWithRow(t, disk, number), "row %d", number)
	}
	expectedRows := readRows(t, directory.Store)

	require.NoError(t, directory.EraseDeletedValues(t.Context()))
	for number := range deletedCount {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			assert.Empty(attempt, listFilesWithRow(t, disk, number), "row %d", number)
		}, time.Minute, 10*time.Millisecond)
	}
	require.NoError(t, directory.SetErasureMark(deletedCount))
	require.NoError(t, directory.Close())

	directory = openTestDirectory(t, disk)
	defer directory.Close()
	require.Len(t, expectedRows, rowCount-deletedCount)
	require.Equal(t, expectedRows, readRows(t, directory.Store))
	mark, err := directory.GetErasureMark()
	require.NoError(t, err)
	require.EqualValues(t, deletedCount, mark)
}

func TestCrashDuringErasureLeavesEveryRowReadable(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk)
	putArchiveRows(t, directory.Store, []int{0, 1, 2, 3, 4, 5})
	states := []map[string]string{readRows(t, directory.Store)}
	require.NoError(t, directory.Close())
	for _, crash := range faultfs.ListCrashes(disk, func(fileSystem vfs.FS, _ func()) {
		directory := openTestDirectory(t, fileSystem)
		deleteRange(t, directory.Store, "a", "a03")
		states = append(states, readRows(t, directory.Store))
		require.NoError(t, directory.EraseDeletedValues(t.Context()))
		require.NoError(t, directory.Close())
	}) {
		directory := openTestDirectory(t, crash.Disk)
		require.Contains(t, states, readRows(t, directory.Store))
		require.NoError(t, directory.Close())
	}
}

func TestCorruptValueIsSignaledAndRepairedByAPut(t *testing.T) {
	for suffix, number := range map[string]int{".blob": 1, valueFileSuffix: 2} {
		disk := vfs.NewCrashableMem()
		directory := openTestDirectory(t, disk)
		putArchiveRows(t, directory.Store, []int{number})
		require.NoError(t, directory.database.engine.Flush())
		require.NoError(t, directory.Close())
		faultfs.EditFile(t, disk, listStoreFiles(t, disk, suffix)[0], faultfs.FlipBit(0.3))

		directory = openTestDirectory(t, disk)
		key, expected := generateArchiveRow(number)
		_, err := directory.Store.Get(key)
		require.ErrorIs(t, err, kv.ErrUnreadableValue, suffix)
		require.Len(t, directory.GetCorruptionSignal(), 1)
		putArchiveRows(t, directory.Store, []int{number})
		require.NoError(t, directory.EraseDeletedValues(t.Context()))
		require.Equal(t, map[string]string{string(key): string(expected)}, readRows(t, directory.Store))
		require.NoError(t, directory.Close())
	}
}

func TestQuarantinedStoreIsKeptUntilItIsRedundant(t *testing.T) {
	path, environment := t.TempDir(), Environment{}
	openDirectory := func() *Directory {
		directory, err := environment.OpenDirectory(path, testIdentity)
		require.NoError(t, err)
		return directory
	}
	directory := openDirectory()
	putArchiveRows(t, directory.Store, []int{2})
	require.NoError(t, directory.CloseAndQuarantine(copyNoRows))
	directory = openDirectory()
	require.Empty(t, readRows(t, directory.Store))
	require.Error(t, directory.CloseAndQuarantine(copyNoRows), "the first store must not be replaced")

	directory = openDirectory()
	defer directory.Close()
	require.ErrorIs(t, directory.RemoveQuarantine(func(kv.Store) error { return assert.AnError }), assert.AnError)
	require.DirExists(t, directory.database.path+quarantineSuffix)
	require.NoError(t, directory.RemoveQuarantine(func(quarantined kv.Store) error {
		require.Len(t, readRows(t, quarantined), 1)
		return nil
	}))
	require.NoDirExists(t, directory.database.path+quarantineSuffix)
	require.NoDirExists(t, directory.database.path+removalSuffix)
}
