package storage

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/faultfs"
)

// The workload flushes during the open, and rotates the write-ahead log. A panic of Pebble ends the test binary.
func TestDiskFailureAtEveryOperationNamesItsCause(t *testing.T) {
	t.Parallel()
	original := vfs.NewCrashableMem()
	directory := openTestDirectory(t, original)
	commitBatches(t, directory.Store, 0, 3)
	require.NoError(t, directory.Close())
	runWorkload := func(environment Environment) error {
		directory, err := environment.OpenDirectory(testPath, testIdentity)
		if err != nil {
			return err
		}
		return errors.Join(commitBatch(directory.Store, 3), directory.database.engine.Flush(), directory.Close())
	}
	for _, failure := range []faultfs.Failure{faultfs.FullDisk, faultfs.FailedSync} {
		for firstFailure := int64(1); ; firstFailure++ {
			var operationCount atomic.Int64
			disk := original.CrashClone(vfs.CrashCloneCfg{})
			environment, results := newEnvironment(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isInStore := strings.HasPrefix(operation.Path, filepath.Join(testPath, storeName))
				if isInStore && slices.Contains(failure.Operations, operation.Kind) && operationCount.Add(1) >= firstFailure {
					return failure.Err
				}
				return nil
			})))
			go func() { results <- runWorkload(environment) }()
			err := <-results
			if operationCount.Load() < firstFailure {
				require.NoError(t, err)
				require.Greater(t, firstFailure, int64(10))
				break
			}
			require.ErrorIs(t, err, failure.Err, "%s from operation %d", failure.Name, firstFailure)
			requireBatches(t, disk.CrashClone(vfs.CrashCloneCfg{}), 3)
		}
	}
}

// Pebble panics in a background goroutine if the rewrite of a blob file reads a corrupt block.
func TestErasureReportsACorruptBlobFile(t *testing.T) {
	t.Run("erased range", func(t *testing.T) { requireCorruptBlobReport(t, 'b') })
	t.Run("other range", func(t *testing.T) { requireCorruptBlobReport(t, 'z') })
}

func requireCorruptBlobReport(t *testing.T, prefix byte) {
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk)
	err := directory.database.writeReservedRows(func(batch *pebble.Batch) {
		for number := range 20 {
			key, value := generateRow(number, 0)
			key[0] = prefix
			_ = batch.Set(key, value[:2*minBlobValueBytes], nil)
		}
		_ = batch.Delete([]byte(trackingKey), nil)
	})
	require.NoError(t, errors.Join(err, directory.database.engine.Flush(), directory.Close()))
	faultfs.EditFile(t, disk, faultfs.ListFiles(t, disk, filepath.Join(testPath, storeName), ".blob")[0], faultfs.FlipBit(0.8))

	environment, results := newEnvironment(disk)
	directory, err = environment.OpenDirectory(testPath, testIdentity)
	require.NoError(t, err)
	batch := directory.Store.NewBatch()
	batch.DeleteRange([]byte{prefix}, append([]byte{prefix}, "0005"...))
	require.NoError(t, batch.Commit())
	go func() { results <- directory.EraseDeletedValues(t.Context()) }()
	require.ErrorIs(t, <-results, ErrCorrupt)
}
