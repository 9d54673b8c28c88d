package storage

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// storeIDName is a file of the data directory.
const storeIDName = "STORE_ID"

// LoadStoreID returns a random number other than 0 that tells the store from its copies. It durably
// replaces that number if isRestored is set, or if the file is missing or damaged.
func (d *Directory) LoadStoreID(isRestored bool) (uint64, error) {
	fileSystem, path := d.database.options.FileSystem, filepath.Join(filepath.Dir(d.database.path), storeIDName)
	if id, err := readStoreID(fileSystem, path); err == nil && id != 0 && !isRestored {
		return id, nil
	}
	id := rand.Uint64() | 1
	if err := replaceFile(fileSystem, path, func(vfs.File) (string, error) { return strconv.FormatUint(id, 10), nil }); err != nil {
		return 0, fmt.Errorf("write %s: %w", path, err)
	}
	return id, nil
}

func readStoreID(fileSystem vfs.FS, path string) (uint64, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	content, readErr := io.ReadAll(file)
	id, err := strconv.ParseUint(string(content), 10, 64)
	return id, errors.Join(readErr, err)
}
