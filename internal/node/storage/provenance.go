package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerName is a file in the store that holds its own inode number and birth time, which no copy preserves.
// It is empty until the first MarkCurrent.
const markerName = "PROVENANCE"

// A file that was written for longer than maxCopyLatency and maxCopyDurationPerByte allow is not the result of a copy.
const maxCopyLatency, maxCopyDurationPerByte = time.Second, time.Microsecond

// Provenance says whether a store can lack writes that the node has made durable.
type Provenance int

const (
	// StoreUnmarked consists of the files that a release without markers has written.
	StoreUnmarked Provenance = iota
	// StoreCreated was empty when OpenDirectory or CloseAndQuarantine created it, is a copy of a StoreUnmarked,
	// or is a snapshot that ReconcileTrustedCheckpointSequence has detected.
	StoreCreated
	// StoreCopied consists of other files than those that MarkCurrent has marked.
	StoreCopied
	// StoreCurrent consists of the files that MarkCurrent has marked. A snapshot of their volume does too.
	StoreCurrent
)

// ReadProvenance compares the marker of the store with the file that holds it.
func (d *Directory) ReadProvenance() (Provenance, error) {
	file, err := d.database.options.FileSystem.Open(filepath.Join(d.database.path, markerName))
	if errors.Is(err, fs.ErrNotExist) {
		return StoreUnmarked, nil
	} else if err != nil {
		return StoreCopied, err
	}
	defer file.Close()
	stored, readErr := io.ReadAll(file)
	actual, err := formatFileID(file)
	switch err = errors.Join(readErr, err); string(stored) {
	case "":
		return StoreCreated, err
	case actual:
		return StoreCurrent, err
	}
	return StoreCopied, err
}

// MarkCurrent durably records that the store lacks nothing that the node has signed. Each call writes a new
// file, so a tool that restores only the changed files of an earlier backup also replaces the marker.
func (d *Directory) MarkCurrent() error {
	if err := errors.Join(d.log.Sync(), d.database.Sync()); err != nil {
		return err
	}
	if err := replaceLinkedFile(d.database.options.FileSystem, filepath.Join(d.database.path, markerName), formatFileID); err != nil {
		return fmt.Errorf("mark %s as current: %w", d.database.path, err)
	}
	return nil
}

// replaceLinkedFile is replaceFile, and then invalidates the previous file if it has another hard link.
// A backup made of hard links would otherwise keep the inode and the content of an intact store.
func replaceLinkedFile(fileSystem vfs.FS, path string, buildContent func(vfs.File) (string, error)) error {
	if !hasOtherHardLink(fileSystem, path) {
		return replaceFile(fileSystem, path, buildContent)
	}
	previous, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = replaceFile(fileSystem, path, buildContent); err == nil {
		_, err = previous.WriteAt([]byte("stale"), 0)
	}
	return errors.Join(err, previous.Sync(), previous.Close())
}

func hasOtherHardLink(fileSystem vfs.FS, path string) bool {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return false
	}
	status, hasStatus := info.Sys().(*syscall.Stat_t)
	return hasStatus && status.Nlink > 1
}

// formatFileID returns the inode number and the birth time of file.
func formatFileID(file vfs.File) (string, error) {
	inode, birthTime, err := readFileID(file)
	return fmt.Sprintf("%d %d.%09d\n", inode, birthTime.Unix(), birthTime.Nanosecond()), err
}

// createStoreDirectory creates path unless it exists, and marks it as StoreCreated if it is empty or an unmarked copy.
// It must precede every write to the store.
func createStoreDirectory(fileSystem vfs.FS, path string) error {
	if err := CreateDirectory(fileSystem, path); err != nil {
		return err
	}
	names, err := fileSystem.List(path)
	if err != nil || slices.Contains(names, markerName) {
		return err
	}
	if isOriginal, err := hasOriginalFileTimes(fileSystem, path, names); err != nil || isOriginal {
		return err
	}
	file, err := fileSystem.Create(filepath.Join(path, markerName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), SyncDirectory(fileSystem, path))
}

// hasOriginalFileTimes reports whether a node, and not a copy, has written the files names in path. A node appends to its
// logs and its manifest for as long as it runs. A copy of a file is modified only just after its birth, or, if the tool
// preserves modification times, before it. Such a file does not count if the node has since created and written another.
// On a file system without birth times, every file counts as original.
func hasOriginalFileTimes(fileSystem vfs.FS, path string, names []string) (isOriginal bool, err error) {
	var lastCopyTime, lastRunTime time.Time
	for _, name := range names {
		file, err := fileSystem.Open(filepath.Join(path, name))
		if err != nil {
			return false, err
		}
		if file.Fd() == vfs.InvalidFd {
			return true, file.Close() // An in-memory file has no birth time.
		}
		info, statErr := file.Stat()
		_, birthTime, err := readFileID(file)
		if err := errors.Join(statErr, err, file.Close()); err != nil {
			return false, fmt.Errorf("read the times of %s: %w", name, err)
		}
		switch writeDuration := info.ModTime().Sub(birthTime); {
		case info.IsDir():
		case writeDuration < 0 && birthTime.After(lastCopyTime):
			lastCopyTime = birthTime
		case writeDuration > maxCopyLatency+time.Duration(info.Size())*maxCopyDurationPerByte && birthTime.After(lastRunTime):
			lastRunTime = birthTime
		}
	}
	return lastRunTime.After(lastCopyTime), nil
}
