package storage

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Extent is a range of bytes in a file.
type Extent struct{ Offset, Length int64 }

// EraseExtents durably overwrites extents of the file at path with zeros. It neither creates nor extends the file.
func EraseExtents(fileSystem vfs.FS, path string, extents []Extent) error {
	information, err := fileSystem.Stat(path)
	if len(extents) == 0 || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	zeros := make([]byte, 1<<20)
	for _, extent := range extents {
		end := extent.Offset + min(extent.Length, information.Size()-extent.Offset)
		for offset := extent.Offset; offset < end && err == nil; offset += int64(len(zeros)) {
			_, err = file.WriteAt(zeros[:min(int64(len(zeros)), end-offset)], offset)
		}
	}
	return errors.Join(err, file.SyncData(), file.Close())
}
