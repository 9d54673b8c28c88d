package storage

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	maxIdleFileCount = 8
	// maxFileReuseDuration bounds how long reads can miss that another process has removed or replaced a file.
	maxFileReuseDuration = time.Second
)

// idleValueFiles keeps value files open between reads, because opening and closing one costs several times as much as
// reading a record. A read takes its file out, so no file is closed while it is in use. The zero value is ready.
type idleValueFiles struct {
	mutex sync.Mutex
	// files is ordered by the last use, oldest first.
	files []openValueFile
}

type openValueFile struct {
	vfs.File
	id       valueFileID
	openTime time.Time
}

// takeFile removes an open file with id, which the caller must close or pass to putFile.
func (f *idleValueFiles) takeFile(id valueFileID) (file openValueFile, found bool) {
	f.mutex.Lock()
	index := slices.IndexFunc(f.files, func(idle openValueFile) bool { return idle.id == id })
	if found = index >= 0; found {
		file = f.files[index]
		f.files = slices.Delete(f.files, index, index+1)
	}
	f.mutex.Unlock()
	if found && time.Since(file.openTime) >= maxFileReuseDuration {
		_ = file.Close() // The file is read-only.
		return openValueFile{}, false
	}
	return file, found
}

func (f *idleValueFiles) putFile(file openValueFile) {
	f.mutex.Lock()
	f.files = append(f.files, file)
	f.mutex.Unlock()
	f.closeFiles(maxIdleFileCount)
}

// closeFiles closes all but the keptCount files that were used last.
func (f *idleValueFiles) closeFiles(keptCount int) {
	f.mutex.Lock()
	closedCount := max(0, len(f.files)-keptCount)
	closed := slices.Clone(f.files[:closedCount])
	f.files = slices.Delete(f.files, 0, closedCount)
	f.mutex.Unlock()
	for _, file := range closed {
		_ = file.Close() // The file is read-only.
	}
}
