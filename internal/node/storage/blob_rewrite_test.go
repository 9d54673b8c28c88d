package storage

import (
	"errors"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/faultfs"
	"github.com/lorvane/quorate/internal/testutil/knownissue"
)

// The erasure runs in a child process, because no goroutine of the test can recover from the panic.
func TestErasureReportsABlobFileThatIsDamagedAfterItsScan(t *testing.T) {
	const childVariable = "QUORATE_TEST_BLOB_REWRITE"
	if os.Getenv(childVariable) != "" {
		require.ErrorIs(t, eraseWithDamageAfterTheScan(t), ErrCorrupt)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.timeout", "2m")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "panic: unknown metadata type")
	}
	knownissue.ExpectFailure(t, "storage-engine-panics.md", func(t testing.TB) { require.NoError(t, err) })
}

func eraseWithDamageAfterTheScan(t *testing.T) error {
	var (
		disk      = vfs.NewCrashableMem()
		isErasing atomic.Bool
		damage    sync.Once
	)
	// The erasure lists the directory between its scan and the rewrite.
	environment, results := newEnvironment(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpList && isErasing.Load() {
			damage.Do(func() {
				// faultfs.EditFile would replace the file, which Pebble has open.
				file, err := disk.OpenReadWrite(faultfs.ListFiles(t, disk, testPath, ".blob")[0], vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt([]byte("damage"), 30*minBlobValueBytes)
				require.NoError(t, errors.Join(err, file.Close()))
			})
		}
		return nil
	})))
	// The cache holds no block, as after the scan of a large store.
	database, err := OpenDatabase(testPath, DatabaseOptions{Environment: environment, CacheBytes: 1, MemtableBytes: 1 << 20, ValueLogPrefixes: "b"})
	require.NoError(t, err)
	err = database.writeReservedRows(func(batch *pebble.Batch) {
		for number := range 20 {
			key, value := generateRow(number, 0)
			_ = batch.Set(key, value[:2*minBlobValueBytes], nil)
		}
	})
	require.NoError(t, errors.Join(err, database.engine.Flush(), database.engine.DeleteRange([]byte("b"), []byte("b0005"), nil)))
	isErasing.Store(true)
	go func() { results <- database.eraseEngineFiles(t.Context()) }()
	return <-results
}
