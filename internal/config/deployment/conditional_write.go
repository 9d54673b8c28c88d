package deployment

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"
)

const stagedPrefix = ".staged-"

// writeFileIf writes path unless check fails. No other call writes a file of that directory between the last check and the write.
//
// It takes no lock, so a paused process delays no other. A writer stages its file, deletes the staged files of all others, checks, and
// renames its file. Of two writers, the one that has staged later thus either sees the write of the other, or makes that one start again.
func writeFileIf(path string, content []byte, check func() error) error {
	for {
		if isWritten, err := tryWriteFileIf(path, content, check); isWritten || err != nil {
			return err
		}
	}
}

func tryWriteFileIf(path string, content []byte, check func() error) (isWritten bool, _ error) {
	directory, stagedName := filepath.Dir(path), stagedPrefix+rand.Text()
	stagedPath := filepath.Join(directory, stagedName)
	// The temporary file lacks stagedPrefix, so no other writer can waste its fsync.
	if err := renameio.WriteFile(stagedPath, content, publicFileMode, renameio.WithTempDir(directory)); err != nil {
		return false, err
	}
	defer os.Remove(stagedPath)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, stagedPrefix) && name != stagedName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
		}
	}
	if err == nil {
		err = check()
	}
	if err != nil {
		return false, err
	}
	if err = os.Rename(stagedPath, path); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
