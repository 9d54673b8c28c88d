// Package faultfs injects disk faults into Pebble's file system interface, for tests.
package faultfs

import (
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// Failure makes some operations return an error.
type Failure struct {
	Name       string
	Operations []errorfs.OpKind
	Err        error
}

// The failures after which a node must stop.
var (
	FullDisk   = Failure{"full disk", []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt}, syscall.ENOSPC}
	FailedSync = Failure{"failed fsync", []errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}, syscall.EIO}
)

// Inject returns disk with the failure on the paths that end in suffix, from the call of enable.
func (f Failure) Inject(disk vfs.FS, suffix string) (faulty vfs.FS, enable func()) {
	var isEnabled atomic.Bool
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isEnabled.Load() && slices.Contains(f.Operations, operation.Kind) && strings.HasSuffix(operation.Path, suffix) {
			return f.Err
		}
		return nil
	})), func() { isEnabled.Store(true) }
}

// Crash is the state that a power loss leaves.
type Crash struct {
	Disk *vfs.MemFS
	// ConfirmedCount is the number of writes that the workload had confirmed by then.
	ConfirmedCount int
}

// ListCrashes runs workload on disk, which must be crashable, and returns two crashes before every
// modifying operation and two at the end. One keeps no unsynced data, and one a random half of the
// unsynced blocks and directory entries. The workload calls confirm after each durable write.
func ListCrashes(disk *vfs.MemFS, workload func(fileSystem vfs.FS, confirm func())) (crashes []Crash) {
	var mutex sync.Mutex
	var confirmedCount atomic.Int64
	random := rand.New(rand.NewPCG(1, 1))
	recordCrashes := func() {
		mutex.Lock()
		defer mutex.Unlock()
		count := int(confirmedCount.Load())
		for _, keptPercent := range []int{0, 50} {
			crashes = append(crashes, Crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: random}), count})
		}
	}
	workload(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recordCrashes()
		}
		return nil
	})), func() { confirmedCount.Add(1) })
	recordCrashes()
	mutex.Lock()
	defer mutex.Unlock()
	return slices.Clone(crashes)
}

// ListFiles returns the sorted paths in directory that end in suffix.
func ListFiles(t testing.TB, disk vfs.FS, directory, suffix string) (paths []string) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	slices.Sort(paths)
	return paths
}

// EditFile durably replaces the content of the file at path with the result of edit.
func EditFile(t testing.TB, disk vfs.FS, path string, edit func(content []byte) []byte) {
	file, err := disk.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(edit(content))
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	directory, err := disk.OpenDir(filepath.Dir(path))
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Sync(), directory.Close()))
}

// FlipBit returns an edit that changes one bit at the given fraction of a file's length.
func FlipBit(fraction float64) func([]byte) []byte {
	return func(content []byte) []byte {
		if len(content) > 0 {
			content[int(fraction*float64(len(content)-1))] ^= 0x10
		}
		return content
	}
}
