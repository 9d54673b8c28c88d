package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/sim/faultfs"
)

// generateArchiveRow returns an incompressible value that putUntrackedRows stores in a table, a blob file or a value file.
func generateArchiveRow(number int) (key, value []byte) {
	value = make([]byte, []int{minLoggedValueBytes, 2 * minBlobValueBytes, 4 << 10}[number%3])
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

// putUntrackedRows writes the rows as a release without trackingKey did, and reopens the directory.
func putUntrackedRows(t *testing.T, disk vfs.FS, numbers []int) *Directory {
	directory := openTestDirectory(t, disk)
	for numbers := range slices.Chunk(numbers, 20) {
		completeValueFiles(directory.database)
		for _, number := range numbers {
			if key, value := generateArchiveRow(number); len(value) >= 4<<10 {
				putArchiveRows(t, directory.Store, []int{number})
			} else {
				require.NoError(t, directory.database.writeReservedRows(func(batch *pebble.Batch) { _ = batch.Set(key, value, nil) }))
			}
		}
		require.NoError(t, directory.database.engine.Flush())
	}
	require.NoError(t, directory.database.writeReservedRows(func(batch *pebble.Batch) {
		_ = batch.DeleteRange([]byte(trackingKey), []byte(catalogPrefix), nil)
	}))
	require.NoError(t, directory.Close())
	return openTestDirectory(t, disk)
}

func listFilesWithRow(t *testing.T, disk *vfs.MemFS, number int) []string {
	_, value := generateArchiveRow(number)
	return listFilesWithValue(t, disk, value)
}

func listFilesWithValue(t *testing.T, disk *vfs.MemFS, value []byte) []string {
	// The copy keeps its files while Pebble unlinks the originals.
	copied := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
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
	// The order is random, because a back-fill or a repair writes old keys to new files.
	numbers := rand.New(rand.NewPCG(1, 2)).Perm(60)
	for _, isUpgraded := range []bool{false, true} {
		disk := vfs.NewCrashableMem()
		var directory *Directory
		if isUpgraded {
			directory = putUntrackedRows(t, disk, numbers)
		} else {
			directory = openTestDirectory(t, disk)
			for numbers := range slices.Chunk(numbers, 20) {
				completeValueFiles(directory.database)
				putArchiveRows(t, directory.Store, numbers)
			}
		}
		// The second round finds the files that the first has checked.
		for _, first := range []int{0, 15} {
			erased := []int{first + 39, first + 40, first + 41, first + 42, first + 43, first + 44}
			deleteRange(t, directory.Store, "a", fmt.Sprint("a", first+15))
			batch := directory.Store.NewBatch()
			for _, number := range erased {
				if key, _ := generateArchiveRow(number); number%2 == 0 {
					batch.Delete(key)
				} else {
					batch.Put(key, make([]byte, 300))
				}
			}
			require.NoError(t, batch.Commit())
			require.NotEmpty(t, listFilesWithRow(t, disk, erased[len(erased)-1]))
			for number := first; number < first+15; number++ {
				erased = append(erased, number)
			}
			expectedRows := readRows(t, directory.Store)
			require.NoError(t, directory.Close())

			directory = openTestDirectory(t, disk)
			require.NoError(t, directory.EraseDeletedValues(t.Context()))
			for _, number := range erased {
				require.EventuallyWithT(t, func(attempt *assert.CollectT) {
					assert.Empty(attempt, listFilesWithRow(t, disk, number), "row %d", number)
				}, time.Minute, 10*time.Millisecond)
			}
			require.Equal(t, expectedRows, readRows(t, directory.Store))
		}
		require.NoError(t, directory.Close())
	}
}

func TestErasureOfOneValueReadsNoOtherFile(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk)
	defer directory.Close()
	for _, number := range []int{1, 2, 4, 2} {
		completeValueFiles(directory.database)
		putArchiveRows(t, directory.Store, []int{number})
	}
	require.Len(t, listFilesWithRow(t, disk, 2), 2)
	files, err := directory.database.listPartlyDeletedFiles('a')
	require.NoError(t, err)
	require.Empty(t, files)
	require.NoError(t, directory.EraseDeletedValues(t.Context()))
	require.Len(t, listFilesWithRow(t, disk, 2), 1)
	require.Zero(t, directory.database.engine.Metrics().Flush.Count, "the pass over Pebble's files begins with a flush")
}

func TestRestartErasesARecordWhoseRowWasLost(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk)
	putArchiveRows(t, directory.Store, []int{1})
	batch := directory.Store.NewBatch()
	batch.Put(generateArchiveRow(2))
	require.NoError(t, errors.Join(batch.Commit(), directory.database.values.syncRecords()))
	crashed := disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, directory.Close())
	require.Len(t, listFilesWithRow(t, crashed, 2), 1)

	directory = openTestDirectory(t, crashed)
	defer directory.Close()
	require.Empty(t, listFilesWithRow(t, crashed, 2))
	require.Len(t, readRows(t, directory.Store), 1)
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
		directory := putUntrackedRows(t, disk, []int{number})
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

func TestShortLastChunkOfASnapshotIsErased(t *testing.T) {
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk)
	defer directory.Close()
	_, value := generateArchiveRow(0)
	value = value[:minLoggedValueBytes-1]
	batch := directory.Store.NewBatch()
	batch.Put([]byte("s1"), value)
	require.NoError(t, errors.Join(batch.Commit(), directory.Store.Sync()))
	require.NotEmpty(t, listFilesWithValue(t, disk, value))
	batch = directory.Store.NewBatch()
	batch.DeleteRange([]byte("s"), []byte("s2"))
	require.NoError(t, errors.Join(batch.Commit(), directory.EraseDeletedValues(t.Context())))
	require.Empty(t, listFilesWithValue(t, disk, value))
}
