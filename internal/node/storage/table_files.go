package storage

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reopeningFS gives a table or blob file a descriptor only during a read. Pebble would hold one for
// each cached table reader, so that the count would grow with the history, up to a limit that must
// be high: evicting a reader costs far more than opening its file.
type reopeningFS struct{ vfs.FS }

// Open relies on Pebble asking for random reads on exactly the files that it keeps open.
func (f reopeningFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !slices.Contains(options, vfs.RandomReadsOption) {
		return file, err
	}
	info, err := file.Stat()
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return &reopenedFile{File: file, fileSystem: f.FS, path: path, info: info}, nil
}

// reopenedFile is an immutable file. Its other methods, which Pebble does not call, are those of a
// closed file.
type reopenedFile struct {
	vfs.File
	fileSystem vfs.FS
	path       string
	info       vfs.FileInfo
}

func (f *reopenedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := f.fileSystem.Open(f.path, vfs.RandomReadsOption)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(buffer, offset)
}

func (f *reopenedFile) Prefetch(offset, length int64) error {
	file, err := f.fileSystem.Open(f.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Prefetch(offset, length), file.Close())
}

func (f *reopenedFile) Stat() (vfs.FileInfo, error) { return f.info, nil }

func (f *reopenedFile) Close() error { return nil }
