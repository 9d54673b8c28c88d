package bucket

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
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
		return nil, cmp.Or(b.confirmAbsence(err), ErrNotFound)
	}
	return file, err
}

// confirmAbsence returns nil if err is fs.ErrNotExist and the root exists. It returns any other err unchanged.
func (b directoryBucket) confirmAbsence(err error) error {
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if _, err = os.Stat(b.root); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %s", ErrUnavailable, b.root)
	}
	return err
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

func (b directoryBucket) GetRange(ctx context.Context, key string, offset int64, content []byte) (err error) {
	defer annotateError(key, &err)
	file, err := b.openFile(ctx, key)
	if err != nil {
		return err
	}
	defer file.Close()
	return fillContent(io.NewSectionReader(file, offset, int64(len(content))), content)
}

func (directoryBucket) IsVersioned(context.Context) (bool, error) { return false, nil }

func (directoryBucket) VisitEarlierVersions(context.Context, string, int64, func(string, []byte)) error {
	return nil
}

func (directoryBucket) DeleteEarlierVersions(context.Context, string, int64, func(string, []byte) bool) error {
	return nil
}

func (b directoryBucket) DeleteAllVersions(ctx context.Context, key string) error {
	directory, err := excludeLegacyWriters(ctx, filepath.Dir(b.getPath(key)))
	if err != nil {
		return b.confirmAbsence(err)
	}
	defer directory.Close()
	return errors.Join(b.deleteStagedFiles(key, time.Time{}), b.Delete(ctx, key))
}

func (b directoryBucket) HasObject(_ context.Context, key string) (bool, error) {
	_, err := os.Stat(b.getPath(key))
	return err == nil, b.confirmAbsence(err)
}

func (b directoryBucket) List(_ context.Context, directory, startAfter string, maxCount int) (names []string, err error) {
	entries, err := os.ReadDir(b.getPath(directory))
	for _, entry := range entries {
		if name := entry.Name(); name > startAfter && !strings.HasPrefix(name, ".") && len(names) < maxCount {
			names = append(names, name)
		}
	}
	return names, b.confirmAbsence(err)
}

func (b directoryBucket) CreateRoot(context.Context) error { return createDirectory("/", b.root) }

// createDirectory is os.MkdirAll that makes each new directory entry durable, and never creates ancestor.
func createDirectory(ancestor, path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Clean(ancestor) {
		return err
	}
	if err := createDirectory(ancestor, filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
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
	return b.confirmAbsence(err)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
