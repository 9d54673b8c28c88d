package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/sim/faultfs"
)

func listStoreFiles(t *testing.T, disk vfs.FS, suffix string) []string {
	return faultfs.ListFiles(t, disk, filepath.Join(testPath, storeName), suffix)
}

func readRows(t *testing.T, store kv.Store) map[string]string {
	rows := map[string]string{}
	require.NoError(t, store.Scan(nil, nil, func(key, value []byte) bool {
		rows[string(key)] = string(value)
		return true
	}))
	return rows
}

func deleteRange(t *testing.T, store kv.Store, lower, upper string) {
	batch := store.NewBatch()
	batch.DeleteRange([]byte(lower), []byte(upper))
	require.NoError(t, batch.Commit())
}

// completeValueFiles makes the next batch begin new value files.
func completeValueFiles(database *Database) {
	database.commitMutex.Lock()
	defer database.commitMutex.Unlock()
	for _, head := range database.values.heads {
		head.byteCount = maxValueFileBytes
	}
}

func TestLargeValueIsWrittenOnce(t *testing.T) {
	disk := vfs.NewMem()
	directory := openTestDirectory(t, disk)
	commitBatches(t, directory.Store, 0, 1)
	require.NoError(t, directory.database.engine.Flush())
	require.NoError(t, directory.Close())
	for row, expectedSuffixes := range [][]string{{valueFileSuffix}, {".log", ".blob"}} {
		_, value := generateRow(0, row)
		var suffixes []string
		for _, path := range listStoreFiles(t, disk, "") {
			faultfs.EditFile(t, disk, path, func(content []byte) []byte {
				if bytes.Contains(content, value) {
					suffixes = append(suffixes, filepath.Ext(path))
				}
				return content
			})
		}
		require.Equal(t, expectedSuffixes, suffixes)
	}
}

func TestRandomOperationsMatchAMap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, random, expected := vfs.NewMem(), rand.New(rand.NewPCG(1, 2)), map[string]string{}
		directory := openTestDirectory(t, disk)
		drawKey := func() string { return fmt.Sprintf("%c%d", "abrs"[random.IntN(4)], random.IntN(4)) }
		for step := range 300 {
			batch := directory.Store.NewBatch()
			for write := range random.IntN(5) {
				key, upper := drawKey(), drawKey()
				values := [][]byte{nil, valueReference{}.encodeRow(), bytes.Repeat(fmt.Append(nil, step, write), minLoggedValueBytes)}
				if kind := random.IntN(len(values) + 1); kind < len(values) {
					batch.Put([]byte(key), values[kind])
					expected[key] = string(values[kind])
				} else {
					batch.DeleteRange([]byte(key), []byte(upper))
					maps.DeleteFunc(expected, func(stored, _ string) bool { return key <= stored && stored < upper })
				}
			}
			require.NoError(t, batch.Commit())
			switch {
			case step%100 == 50:
				require.NoError(t, directory.Close())
				directory = openTestDirectory(t, disk)
			case step%7 == 0:
				completeValueFiles(directory.database)
			}
			require.True(t, maps.Equal(expected, readRows(t, directory.Store)), "step %d", step)
			key := drawKey()
			value, err := directory.Store.Get([]byte(key))
			require.NoError(t, err)
			require.Equal(t, expected[key], string(value))
			time.Sleep(time.Second)
		}
		deleteRange(t, directory.Store, "a", "z")
		synctest.Wait()
		require.Empty(t, listStoreFiles(t, disk, valueFileSuffix))
		require.NoError(t, directory.Close())
	})
}

func TestCrashDuringRemovalOfValueFiles(t *testing.T) {
	var crashes []faultfs.Crash
	states := []map[string]string{{}}
	synctest.Test(t, func(t *testing.T) {
		crashes = faultfs.ListCrashes(vfs.NewCrashableMem(), func(fileSystem vfs.FS, confirm func()) {
			directory := openTestDirectory(t, fileSystem)
			for number := range 2 {
				commitBatches(t, directory.Store, number, number+1)
				states = append(states, readRows(t, directory.Store))
				confirm()
				completeValueFiles(directory.database)
			}
			deleteRange(t, directory.Store, "b0000", "b0001")
			synctest.Wait()
			states = append(states, readRows(t, directory.Store))
			require.Len(t, listStoreFiles(t, fileSystem, valueFileSuffix), 1)
			// The removal can reach the disk without any further call of Sync.
			require.NoError(t, SyncDirectory(fileSystem, filepath.Join(testPath, storeName)))
			require.NoError(t, directory.Close())
		})
	})
	for _, crash := range crashes {
		if crash.ConfirmedCount == 0 {
			continue
		}
		synctest.Test(t, func(t *testing.T) {
			directory := openTestDirectory(t, crash.Disk)
			synctest.Wait()
			rows := readRows(t, directory.Store)
			require.Contains(t, states[crash.ConfirmedCount:], rows)
			maps.DeleteFunc(rows, func(key, _ string) bool { return key[0] != 'b' })
			require.Len(t, listStoreFiles(t, crash.Disk, valueFileSuffix), len(rows))
			require.NoError(t, directory.Close())
		})
	}
}

func TestScanKeepsTheValueFilesThatItSees(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		directory := openTestDirectory(t, disk)
		commitBatches(t, directory.Store, 0, 2)
		rowCount := 0
		require.NoError(t, directory.Store.Scan([]byte("b"), []byte("c"), func(_, _ []byte) bool {
			deleteRange(t, directory.Store, "b", "c")
			time.Sleep(time.Second)
			rowCount++
			return true
		}))
		require.Equal(t, 2, rowCount)
		time.Sleep(time.Second)
		require.Empty(t, listStoreFiles(t, disk, valueFileSuffix))
		require.NoError(t, directory.Close())
	})
}

func TestLaterReadsDoNotKeepAValueFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		directory := openTestDirectory(t, disk)
		commitBatches(t, directory.Store, 0, 1)
		// The scans overlap, so one is in progress at all times.
		var readers errgroup.Group
		for number := range 4 {
			readers.Go(func() error {
				return directory.Store.Scan(nil, nil, func(_, _ []byte) bool {
					time.Sleep(2 * time.Second)
					return false
				})
			})
			if time.Sleep(time.Second); number == 0 {
				deleteRange(t, directory.Store, "b", "c")
			}
		}
		remainingFiles := listStoreFiles(t, disk, valueFileSuffix)
		require.NoError(t, errors.Join(readers.Wait(), directory.Close()))
		require.Empty(t, remainingFiles)
	})
}

func TestUnsyncedValuesTakeBoundedMemory(t *testing.T) {
	directory := openTestDirectory(t, vfs.NewMem())
	value := make([]byte, maxPendingBytes/4)
	for number := range 8 {
		batch := directory.Store.NewBatch()
		batch.Put([]byte{'s', byte(number)}, value)
		require.NoError(t, batch.Commit())
		require.LessOrEqual(t, len(directory.database.values.listPending()), 5)
	}
	require.NoError(t, directory.Close())
}

func TestCloneHasTheLoggedValues(t *testing.T) {
	disk := vfs.NewMem()
	directory := openTestDirectory(t, disk)
	require.NoError(t, commitBatch(directory.Store, 0))
	require.NoError(t, directory.CloneStore("/clone", testIdentity))
	require.NoError(t, directory.Close())
	require.NoError(t, disk.RemoveAll(testPath))
	require.NoError(t, disk.Rename("/clone", testPath))
	requireBatches(t, disk, 1)
}

func TestIncompleteCopyWithoutAValueFileDoesNotOpen(t *testing.T) {
	disk := vfs.NewMem()
	directory := openTestDirectory(t, disk)
	commitBatches(t, directory.Store, 0, 1)
	require.NoError(t, directory.Close())
	path := listStoreFiles(t, disk, valueFileSuffix)[0]
	require.NoError(t, disk.Remove(path))
	_, err := Environment{FileSystem: disk}.OpenDirectory(testPath, testIdentity)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, filepath.Base(path))
}

// openCountingFS counts the opened value files, and those that are still open.
type openCountingFS struct {
	vfs.FS
	openedCount, openCount *atomic.Int64
}

type countedFile struct {
	vfs.File
	openCount *atomic.Int64
}

func (f openCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || filepath.Ext(name) != valueFileSuffix {
		return file, err
	}
	f.openedCount.Add(1)
	f.openCount.Add(1)
	return countedFile{file, f.openCount}, nil
}

func (f countedFile) Close() error {
	f.openCount.Add(-1)
	return f.File.Close()
}

func TestReadsReuseAnOpenValueFileForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := openCountingFS{vfs.NewMem(), new(atomic.Int64), new(atomic.Int64)}
		directory := openTestDirectory(t, disk)
		value := bytes.Repeat([]byte{1}, minLoggedValueBytes)
		writeAndRead := func(key string) {
			completeValueFiles(directory.database)
			batch := directory.Store.NewBatch()
			batch.Put([]byte(key), value)
			require.NoError(t, errors.Join(batch.Commit(), directory.database.values.syncRecords()))
			for range 10 {
				stored, err := directory.Store.Get([]byte(key))
				require.NoError(t, err)
				require.Equal(t, value, stored)
			}
		}
		const fileCount = 2 * maxIdleFileCount
		for number := range fileCount {
			writeAndRead(fmt.Sprintf("s%02d", number))
		}
		require.EqualValues(t, fileCount, disk.openedCount.Load())
		require.EqualValues(t, maxIdleFileCount, disk.openCount.Load())

		deleteRange(t, directory.Store, "s", "t")
		time.Sleep(time.Second)
		require.Empty(t, listStoreFiles(t, disk, valueFileSuffix))
		require.Zero(t, disk.openCount.Load(), "a removed file keeps its space while it is open")

		writeAndRead("s")
		require.NoError(t, disk.Remove(listStoreFiles(t, disk, valueFileSuffix)[0]))
		time.Sleep(maxFileReuseDuration)
		_, err := directory.Store.Get([]byte("s"))
		require.ErrorIs(t, err, kv.ErrUnreadableValue)

		writeAndRead("s")
		require.NoError(t, directory.Close())
		require.Zero(t, disk.openCount.Load())
	})
}
