package bucket

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
)

// directoryBucket keeps each object in a file. A version is the digest of the content.
type directoryBucket struct{ root string }

func (b directoryBucket) getPath(key string) string {
	return filepath.Join(b.root, filepath.Clean("/"+key))
}

func (b directoryBucket) openFile(ctx context.Context, key string) (*os.File, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	file, err := os.Open(b.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotFound
	}
	return file, err
}

func computeVersion(content []byte) Version {
	return Version(fmt.Sprintf("%x", sha256.Sum256(content)))
}

func (b directoryBucket) Get(ctx context.Context, key string, maxBytes int64) (_ []byte, _ Version, err error) {
	defer annotateError(key, &err)
	file, err := b.openFile(ctx, key)
	if err != nil {
		return nil, Absent, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, Absent, err
	}
	content, err := readContent(file, info.Size(), maxBytes)
	return content, computeVersion(content), err
}

func (b directoryBucket) GetRange(ctx context.Context, key string, offset, length int64) (_ []byte, err error) {
	defer annotateError(key, &err)
	file, err := b.openFile(ctx, key)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readContent(io.NewSectionReader(file, offset, length), length, length)
}

func (directoryBucket) IsVersioned(context.Context) (bool, error) { return false, nil }

func (directoryBucket) DeleteEarlierVersions(context.Context, string) error { return nil }

func (b directoryBucket) HasObject(_ context.Context, key string) (bool, error) {
	_, err := os.Stat(b.getPath(key))
	return err == nil, ignoreNotExist(err)
}

func (b directoryBucket) List(_ context.Context, directory, startAfter string, maxCount int) (names []string, err error) {
	entries, err := os.ReadDir(b.getPath(directory))
	for _, entry := range entries {
		// The temporary file of a Put starts with a dot.
		if name := entry.Name(); name > startAfter && !strings.HasPrefix(name, ".") && len(names) < maxCount {
			names = append(names, name)
		}
	}
	return names, ignoreNotExist(err)
}

func (b directoryBucket) Put(ctx context.Context, key string, content []byte, expected Version) (err error) {
	defer annotateError(key, &err)
	if err := ctx.Err(); err != nil {
		return err
	}
	path := b.getPath(key)
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	// The lock makes the comparison and the rename atomic across processes. Close releases it.
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	actual := Absent
	if stored, err := os.ReadFile(path); err == nil {
		actual = computeVersion(stored)
	} else if ignoreNotExist(err) != nil {
		return err
	}
	if actual != expected {
		return ErrConflict
	}
	if err := renameio.WriteFile(path, content, 0o640, renameio.WithTempDir(directory.Name())); err != nil {
		return err
	}
	return directory.Sync()
}

// createDirectory is os.MkdirAll that makes each new directory entry durable.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o750); err != nil {
		return err
	}
	parent, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer parent.Close()
	return parent.Sync()
}

func (b directoryBucket) Delete(_ context.Context, key string) error {
	path := b.getPath(key)
	err := os.Remove(path)
	if directory := filepath.Dir(path); directory != b.root {
		_ = os.Remove(directory) // This fails unless the directory is empty.
	}
	return ignoreNotExist(err)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
