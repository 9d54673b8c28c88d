package storage

import (
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lorvane/quorate/internal/sim/faultfs"
)

func TestExistingDirectoryOpensInAParentThatCannotBeListed(t *testing.T) {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpenDir && operation.Path == "/node" {
			return syscall.EACCES
		}
		return nil
	}))
	require.NoError(t, disk.MkdirAll(testPath, 0o700))
	require.NoError(t, openTestDirectory(t, disk).Close())
	require.ErrorIs(t, CreateDirectory(disk, "/node/new"), fs.ErrPermission, "a new entry must be made durable")
}

func TestBlockLogBeginsNewFilesWithoutADeletion(t *testing.T) {
	disk := vfs.NewMem()
	directory := openTestDirectory(t, disk)
	defer directory.Close()
	for number := range maxSegmentFrames + 2 {
		batch := directory.log.NewBatch()
		batch.Put(fmt.Append(nil, number), make([]byte, 100))
		require.NoError(t, batch.Commit())
		require.NoError(t, directory.log.Sync())
	}
	require.Len(t, faultfs.ListFiles(t, disk, directory.log.directory, ".blocks"), 2)
}
