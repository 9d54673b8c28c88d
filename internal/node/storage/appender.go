package storage

import (
	"sync"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// PageBytes is the alignment of the address, offset and length of a direct read or write.
	PageBytes = 4096

	// slowAppendDuration is far above the fdatasync of a healthy disk, which zeros would only wear.
	slowAppendDuration = 100 * time.Millisecond
	preallocationBytes = 2 << 20
)

// RoundUpToPage returns the lowest multiple of PageBytes that is at least byteCount.
func RoundUpToPage(byteCount int) int { return (byteCount + PageBytes - 1) &^ (PageBytes - 1) }

// AllocatePages returns at least byteCount bytes whose address, length and capacity are multiples of PageBytes.
func AllocatePages(byteCount int) []byte {
	length := RoundUpToPage(byteCount)
	memory := make([]byte, length+PageBytes)
	offset := int(-uintptr(unsafe.Pointer(&memory[0])) % PageBytes)
	return memory[offset : offset+length : offset+length]
}

var getZeros = sync.OnceValue(func() []byte { return AllocatePages(preallocationBytes) })

// Appender makes durable writes at the end of the data in one file. An fdatasync of a file that has
// grown must commit the file system's journal, which takes several times the disk operations. On a slow
// disk a small write therefore extends the file with zeros, which the next writes replace.
type Appender struct {
	fileBytes int64
	// isSlow describes the last write that has extended the file.
	isSlow bool
}

// WritePages writes pages at offset and syncs file. Both must be aligned to PageBytes.
func (a *Appender) WritePages(file vfs.File, pages []byte, offset int64) error {
	start, end := time.Now(), offset+int64(len(pages))
	if _, err := file.WriteAt(pages, offset); err != nil {
		return err
	}
	if end <= a.fileBytes {
		return file.SyncData()
	}
	if a.fileBytes = end; a.isSlow && len(pages) <= preallocationBytes/4 {
		if _, err := file.WriteAt(getZeros(), end); err != nil {
			return err
		}
		a.fileBytes += preallocationBytes
	}
	err := file.SyncData()
	a.isSlow = time.Since(start) >= slowAppendDuration
	return err
}
