package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// formatFileID returns the inode number and the birth time of file.
func formatFileID(file vfs.File) (string, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	return fmt.Sprintf("%d %d.%09d\n", status.Ino, status.Btim.Sec, status.Btim.Nsec), err
}
