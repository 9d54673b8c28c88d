package bucket

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// A conditional write depends only on the atomicity of rename, which the server of a network file system provides too:
//
//  1. The writer syncs the content to a file with a random name, in a directory of its own under stagingName.
//  2. It renames that directory to the key's lock, which fails while another writer's file is in it.
//  3. It compares the version, and renames its file from the lock to the object.
//
// Anyone may delete a staged file at any time, which fails the last rename of its writer. A paused or killed writer thus
// delays the others by lockTimeout at most, and can never write late.
const (
	stagingName = ".staging"
	lockTimeout = time.Second
	// lockPollInterval separates the attempts to take a lock.
	lockPollInterval = 2 * time.Millisecond
	// maxStagingAge limits how long a killed writer's content stays if nobody writes its key again.
	maxStagingAge = 10 * time.Minute
	// legacyPendingName is the temporary file of earlier releases, which lock the object's directory exclusively.
	legacyPendingName = ".pending"
)

// getLockPath returns the lock of key. The name of each staging directory of key begins with that of the lock.
func (b directoryBucket) getLockPath(key string) string {
	digest := sha256.Sum256([]byte(filepath.Clean("/" + key)))
	return filepath.Join(b.root, stagingName, fmt.Sprintf("%x", digest[:16]))
}

func (b directoryBucket) Put(ctx context.Context, key string, content []byte, expected Version) (err error) {
	defer annotateError(key, &err)
	for ctx.Err() == nil {
		// Another writer has deleted the staged file, or an empty directory.
		if err := b.tryPut(ctx, key, content, expected); !errors.Is(err, fs.ErrNotExist) {
			return err
		} else if err := b.confirmAbsence(err); err != nil {
			return err
		}
		delay.Sleep(ctx, lockPollInterval)
	}
	return ctx.Err()
}

func (b directoryBucket) tryPut(ctx context.Context, key string, content []byte, expected Version) error {
	path, lockPath, name := b.getPath(key), b.getLockPath(key), rand.Text()
	if err := errors.Join(createDirectory(b.root, filepath.Dir(path)), createDirectory(b.root, filepath.Dir(lockPath))); err != nil {
		return err
	}
	directory, err := excludeLegacyWriters(ctx, filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := compareVersion(path, expected); err != nil {
		return err
	}
	stagingPath := lockPath + "-" + name
	defer os.RemoveAll(stagingPath)
	if err := writeNewFile(filepath.Join(stagingPath, name), content); err != nil {
		return err
	}
	staged, err := os.Stat(stagingPath)
	if err == nil {
		err = acquireLock(ctx, stagingPath, lockPath)
	}
	if err != nil {
		return err
	}
	if err = compareVersion(path, expected); err == nil {
		err = os.Rename(filepath.Join(lockPath, name), path)
	}
	// Neither call can remove the file of another writer.
	_, _ = os.Remove(filepath.Join(lockPath, name)), syscall.Rmdir(lockPath)
	if err != nil {
		return err
	}
	// The file system's own clock measures the age.
	return errors.Join(directory.Sync(), b.deleteStagedFiles(key, staged.ModTime().Add(-maxStagingAge)))
}

func compareVersion(path string, expected Version) error {
	actual := Absent
	if stored, err := os.ReadFile(path); err == nil {
		actual = computeVersion(stored)
	} else if ignoreNotExist(err) != nil {
		return err
	}
	if actual != expected {
		return ErrConflict
	}
	return nil
}

// acquireLock renames stagingPath to lockPath. It deletes the file of a holder that exceeds lockTimeout.
func acquireLock(ctx context.Context, stagingPath, lockPath string) error {
	for deadline := time.Now().Add(lockTimeout); ; {
		if err := os.Rename(stagingPath, lockPath); !errors.Is(err, fs.ErrExist) {
			return err
		}
		_ = syscall.Rmdir(lockPath) // This fails unless the holder has finished.
		if time.Now().After(deadline) {
			if err := deleteStagingDirectory(lockPath); err != nil {
				return err
			}
			deadline = time.Now().Add(lockTimeout)
		}
		if !delay.Sleep(ctx, lockPollInterval) {
			return ctx.Err()
		}
	}
}

// deleteStagingDirectory tolerates a concurrent writer, which may keep the directory by adding its file.
func deleteStagingDirectory(path string) error {
	entries, err := os.ReadDir(path)
	err = ignoreNotExist(err)
	for _, entry := range entries {
		err = errors.Join(err, ignoreNotExist(os.Remove(filepath.Join(path, entry.Name()))))
	}
	_ = syscall.Rmdir(path)
	return err
}

// deleteStagedFiles deletes those of key, and those of any key from before cutoff. They may hold keys or facts that an erasure must remove.
func (b directoryBucket) deleteStagedFiles(key string, cutoff time.Time) error {
	stagingRoot, lockName := filepath.Split(b.getLockPath(key))
	entries, err := os.ReadDir(stagingRoot)
	err = ignoreNotExist(err)
	for _, entry := range entries {
		if info, infoErr := entry.Info(); strings.HasPrefix(entry.Name(), lockName) || infoErr == nil && info.ModTime().Before(cutoff) {
			err = errors.Join(err, deleteStagingDirectory(filepath.Join(stagingRoot, entry.Name())))
		}
	}
	return err
}

// excludeLegacyWriters opens path with a shared lock, which blocks only the writers of earlier releases, and deletes what those have left.
func excludeLegacyWriters(ctx context.Context, path string) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	tryLock := func() error { return syscall.Flock(int(directory.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) }
	for err = tryLock(); errors.Is(err, syscall.EWOULDBLOCK) && delay.Sleep(ctx, lockPollInterval); {
		err = tryLock()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), directory.Close())
	}
	if err := ignoreNotExist(os.Remove(filepath.Join(path, legacyPendingName))); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// writeNewFile creates a synced file in a new directory, whose parent must exist.
func writeNewFile(path string, content []byte) error {
	if err := os.Mkdir(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
