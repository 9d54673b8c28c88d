package storage

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxUnwrittenBytes is the size of the write-ahead log's buffer, together with the queued values, from which
// they are written without a Sync. Each write costs several fsyncs, which would delay the block log on a slow disk.
const maxUnwrittenBytes = 8 << 20

// valueOrderingFS syncs the value log before each write to Pebble's write-ahead log. Pebble completes
// that log before it flushes its memtable, so no reference can reach the disk before its record.
type valueOrderingFS struct {
	vfs.FS
	values          *valueLog
	syncPredecessor func() error
}

func (v valueOrderingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := v.FS.Create(path, category)
	if err != nil || filepath.Ext(path) != ".log" {
		return file, err
	}
	return &writeAheadFile{File: file, ordering: v}, nil
}

// ReuseForWrite is called only for write-ahead logs.
func (v valueOrderingFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := v.FS.ReuseForWrite(oldPath, newPath, category)
	if err != nil {
		return nil, err
	}
	return &writeAheadFile{File: file, ordering: v}, nil
}

type writeAheadFile struct {
	vfs.File
	ordering valueOrderingFS
	buffer   []byte
}

func (f *writeAheadFile) Write(data []byte) (int, error) {
	if f.buffer = append(f.buffer, data...); int64(len(f.buffer))+f.ordering.values.pendingBytes.Load() < maxUnwrittenBytes {
		return len(data), nil
	}
	return len(data), f.writeBuffer()
}

func (f *writeAheadFile) writeBuffer() error {
	if len(f.buffer) == 0 {
		return nil
	}
	if f.ordering.syncPredecessor != nil {
		if err := f.ordering.syncPredecessor(); err != nil {
			return err
		}
	}
	if err := f.ordering.values.syncRecords(); err != nil {
		return err
	}
	_, err := f.File.Write(f.buffer)
	f.buffer = f.buffer[:0]
	return err
}

func (f *writeAheadFile) Sync() error { return f.SyncData() }

func (f *writeAheadFile) SyncData() error {
	if err := f.writeBuffer(); err != nil {
		return err
	}
	return f.File.SyncData()
}

// SyncTo is only a hint, and reports that it has made nothing durable.
func (f *writeAheadFile) SyncTo(int64) (isFullSync bool, err error) { return false, nil }

func (f *writeAheadFile) Close() error { return errors.Join(f.writeBuffer(), f.File.Close()) }
