package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// abortingFS calls abort instead of returning a failed write or fsync to Pebble. Pebble cannot continue after
// one, and on several paths it panics without naming the cause.
type abortingFS struct {
	vfs.FS
	abort func(error)
}

func (a abortingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := a.FS.Create(path, category)
	wrapped := abortingFile{file, path, a.abort}
	return wrapped, wrapped.abortOnError("create", err)
}

func (a abortingFS) OpenDir(path string) (vfs.File, error) {
	directory, err := a.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return abortingFile{directory, path, a.abort}, nil
}

type abortingFile struct {
	vfs.File
	path  string
	abort func(error)
}

func (f abortingFile) abortOnError(operation string, err error) error {
	if err != nil {
		f.abort(fmt.Errorf("%s %s: %w", operation, f.path, err))
	}
	return err
}

func (f abortingFile) Write(data []byte) (int, error) {
	byteCount, err := f.File.Write(data)
	return byteCount, f.abortOnError("write", err)
}

func (f abortingFile) Sync() error { return f.abortOnError("sync", f.File.Sync()) }

func (f abortingFile) SyncData() error { return f.abortOnError("sync", f.File.SyncData()) }

func (f abortingFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.abortOnError("sync", err)
}

func (f abortingFile) Close() error { return f.abortOnError("close", f.File.Close()) }
