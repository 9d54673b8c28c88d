package deployment

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lorvane/quorate/cluster"
)

const (
	publicFileMode       = 0o644
	secretFileMode       = 0o600
	privateDirectoryMode = 0o700
)

// treeWriter creates files and directories that do not exist yet. It keeps its first error
// and ignores later calls; finish then removes everything that it created.
type treeWriter struct {
	createdPaths []string
	err          error
}

func (w *treeWriter) recordError(err error) {
	if w.err != nil {
		return
	}
	if pathError, ok := errors.AsType[*fs.PathError](err); ok && errors.Is(err, fs.ErrExist) {
		err = fmt.Errorf("%s: %w and is never overwritten", pathError.Path, fs.ErrExist)
	}
	w.err = err
}

// ensureDirectory creates path and its parents unless they exist.
func (w *treeWriter) ensureDirectory(path string) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		w.createDirectory(path, 0o755)
	}
}

func (w *treeWriter) createDirectory(path string, mode fs.FileMode) {
	path = filepath.Clean(path)
	if parent := filepath.Dir(path); parent != path {
		w.ensureDirectory(parent)
	}
	if w.err != nil {
		return
	}
	if w.recordError(os.Mkdir(path, mode)); w.err == nil {
		w.createdPaths = append(w.createdPaths, path)
	}
}

func (w *treeWriter) createFile(path string, content []byte, mode fs.FileMode) {
	if w.err != nil {
		return
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		w.recordError(err)
		return
	}
	w.createdPaths = append(w.createdPaths, path)
	_, err = file.Write(content)
	w.recordError(errors.Join(err, file.Sync(), file.Close()))
}

func (w *treeWriter) createClusterFile(directory string, config *cluster.Config) {
	content, err := config.Encode()
	w.recordError(err)
	w.createFile(GetClusterPath(directory), content, publicFileMode)
}

// finishTree makes the new directory entries durable, or removes them all after an error.
func (w *treeWriter) finishTree() error {
	var parents []string
	for _, path := range w.createdPaths {
		parents = append(parents, filepath.Dir(path))
	}
	slices.Sort(parents)
	for _, parent := range slices.Compact(parents) {
		w.recordError(syncDirectory(parent))
	}
	if w.err != nil {
		for _, path := range slices.Backward(w.createdPaths) {
			w.err = errors.Join(w.err, os.Remove(path))
		}
	}
	return w.err
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
