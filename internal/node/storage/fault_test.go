package storage

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/sim/faultfs"
)

const testPath = "/node/data"

// newEnvironment sends the errors of Abort to aborts, and blocks the aborting goroutine forever.
func newEnvironment(fileSystem vfs.FS) (environment Environment, aborts chan error) {
	aborts = make(chan error, 16)
	return Environment{FileSystem: fileSystem, Logger: slog.New(slog.DiscardHandler), Abort: func(err error) {
		aborts <- err
		select {}
	}}, aborts
}

func openTestDirectory(t *testing.T, fileSystem vfs.FS) *Directory {
	environment, _ := newEnvironment(fileSystem)
	directory, err := environment.OpenDirectory(testPath, testIdentity)
	require.NoError(t, err)
	return directory
}

// generateRow returns row 0 or 1 of a batch. The values span several disk blocks. That of row 0 goes to
// a value file, and that of row 1 to the write-ahead log and then to a blob file.
func generateRow(batchNumber, row int) (key, value []byte) {
	value = make([]byte, 5000)
	_, _ = rand.NewChaCha8([32]byte{byte(batchNumber), byte(row)}).Read(value)
	return fmt.Appendf(nil, "%c%04d", "br"[row], batchNumber), value
}

func commitBatch(store kv.Store, number int) error {
	batch := store.NewBatch()
	batch.Put(generateRow(number, 0))
	batch.Put(generateRow(number, 1))
	return batch.Commit()
}

func commitBatches(t *testing.T, store kv.Store, first, end int) {
	for number := first; number < end; number++ {
		require.NoError(t, commitBatch(store, number))
	}
	require.NoError(t, store.Sync())
}

// countBatches fails the test unless the rows that store returns are a prefix of the batches.
func countBatches(t *testing.T, store kv.Store) (int, error) {
	var rowCounts [2]int
	err := store.Scan(nil, nil, func(key, value []byte) bool {
		row := bytes.Count(key, []byte("r"))
		expectedKey, expectedValue := generateRow(rowCounts[row], row)
		if !bytes.Equal(key, expectedKey) || !bytes.Equal(value, expectedValue) {
			t.Errorf("a row has key %s or a wrong value; expected key %s", key, expectedKey)
			return false
		}
		rowCounts[row]++
		return true
	})
	if err == nil && rowCounts[0] != rowCounts[1] {
		t.Errorf("batch %d is partial", min(rowCounts[0], rowCounts[1]))
	}
	return rowCounts[0], err
}

func requireBatches(t *testing.T, disk vfs.FS, minCount int) {
	directory := openTestDirectory(t, disk)
	count, err := countBatches(t, directory.Store)
	require.NoError(t, err)
	require.GreaterOrEqual(t, count, minCount)
	commitBatches(t, directory.Store, count, count+1)
	require.NoError(t, directory.Close())
}

// The crashes include torn writes, and files whose directory entry was not synced.
func TestCrashAtEveryOperation(t *testing.T) {
	t.Parallel()
	crashes := faultfs.ListCrashes(vfs.NewCrashableMem(), func(fileSystem vfs.FS, confirm func()) {
		directory := openTestDirectory(t, fileSystem)
		for group := range 4 {
			commitBatches(t, directory.Store, 3*group, 3*group+3)
			confirm()
			if group == 1 {
				require.NoError(t, directory.database.engine.Flush())
			}
		}
		require.NoError(t, directory.Close())
	})
	require.Equal(t, 4, crashes[len(crashes)-1].ConfirmedCount)
	for _, crash := range crashes {
		requireBatches(t, crash.Disk, 3*crash.ConfirmedCount)
	}
}

func TestCrashDuringRecoveryOfTornLog(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk)
	commitBatches(t, directory.Store, 0, 5)
	commitBatches(t, directory.Store, 5, 6)
	require.NoError(t, directory.Close())
	logs := faultfs.ListFiles(t, disk, filepath.Join(testPath, storeName), ".log")
	faultfs.EditFile(t, disk, logs[len(logs)-1], func(content []byte) []byte { return content[:len(content)-3000] })

	crashes := faultfs.ListCrashes(disk, func(fileSystem vfs.FS, _ func()) {
		directory := openTestDirectory(t, fileSystem)
		count, err := countBatches(t, directory.Store)
		require.NoError(t, err)
		require.Equal(t, 5, count)
		require.NoError(t, directory.Close())
	})
	for _, crash := range crashes {
		requireBatches(t, crash.Disk, 5)
	}
}

func TestDiskFailureStopsBeforeSyncSucceeds(t *testing.T) {
	for _, failure := range []faultfs.Failure{faultfs.FullDisk, faultfs.FailedSync} {
		for _, suffix := range []string{".log", valueFileSuffix, ".sst"} {
			t.Run(failure.Name+suffix, func(t *testing.T) {
				disk := vfs.NewCrashableMem()
				faulty, enable := failure.Inject(disk, suffix)
				environment, results := newEnvironment(faulty)
				directory, err := environment.OpenDirectory(testPath, testIdentity)
				require.NoError(t, err)
				commitBatches(t, directory.Store, 0, 3)
				enable()
				go func() {
					if err := commitBatch(directory.Store, 3); err != nil {
						results <- err
					} else if suffix != ".sst" {
						results <- directory.Store.Sync()
					} else {
						results <- directory.database.engine.Flush()
					}
				}()
				err = <-results
				require.ErrorContains(t, err, failure.Err.Error())
				require.ErrorContains(t, AddRepairInstruction(err), "restart the node")
				requireBatches(t, disk.CrashClone(vfs.CrashCloneCfg{}), 3)
			})
		}
	}
}

// A damaged file gives either an error that names the repair, or an earlier consistent state,
// which a node treats like any old disk.
func TestDamagedFileNeverGivesWrongData(t *testing.T) {
	t.Parallel()
	original := vfs.NewCrashableMem()
	directory := openTestDirectory(t, original)
	for number := range 30 {
		commitBatches(t, directory.Store, number, number+1)
		if number == 5 || number == 10 {
			require.NoError(t, directory.database.engine.Flush())
		}
	}
	require.NoError(t, directory.Close())

	damages := map[string]func(disk vfs.FS, path string){
		"removed": func(disk vfs.FS, path string) { require.NoError(t, disk.Remove(path)) },
		"truncated": func(disk vfs.FS, path string) {
			faultfs.EditFile(t, disk, path, func(content []byte) []byte { return content[:len(content)/2] })
		},
	}
	for tenths := range 11 {
		damages[fmt.Sprint("flipped at ", tenths, " tenths")] = func(disk vfs.FS, path string) {
			faultfs.EditFile(t, disk, path, faultfs.FlipBit(float64(tenths)/10))
		}
	}
	refusedKinds := map[string]bool{}
	for _, path := range faultfs.ListFiles(t, original, filepath.Join(testPath, storeName), "") {
		for name, damage := range damages {
			t.Run(filepath.Base(path)+" "+name, func(t *testing.T) {
				disk := original.CrashClone(vfs.CrashCloneCfg{})
				damage(disk, path)
				if err := readDirectory(t, disk); err != nil {
					require.ErrorIs(t, err, ErrCorrupt)
					require.NotContains(t, err.Error(), "corruption detail carrier")
					require.ErrorContains(t, err, "move this directory away and restart the node")
					refusedKinds[strings.Trim(filepath.Base(path), "0123456789.-")] = true
				}
			})
		}
	}
	require.Subset(t, refusedKinds, map[string]bool{"log": true, "sst": true, "blob": true, "values": true, "MANIFEST": true})
}

func readDirectory(t *testing.T, disk vfs.FS) error {
	environment, results := newEnvironment(disk)
	go func() {
		directory, err := environment.OpenDirectory(testPath, testIdentity)
		if err == nil {
			_, err = countBatches(t, directory.Store)
			directory.Close()
		}
		results <- err
	}()
	return <-results
}

func TestGetReportsATruncatedBlobFile(t *testing.T) {
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk)
	commitBatches(t, directory.Store, 0, 1)
	require.NoError(t, errors.Join(directory.database.engine.Flush(), directory.Close()))
	path := faultfs.ListFiles(t, disk, filepath.Join(testPath, storeName), ".blob")[0]
	faultfs.EditFile(t, disk, path, func(content []byte) []byte { return content[:len(content)/2] })

	environment, aborts := newEnvironment(disk)
	directory, err := environment.OpenDirectory(testPath, testIdentity)
	require.NoError(t, err)
	go func() {
		key, _ := generateRow(0, 1)
		_, err := directory.Store.Get(key)
		aborts <- err
	}()
	require.ErrorIs(t, <-aborts, ErrCorrupt)
}
