package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// formatFileID returns the inode number and the birth time of file. The time is 0 if the file system keeps none.
func formatFileID(file vfs.File) (string, error) {
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	return fmt.Sprintf("%d %d.%09d\n", status.Ino, status.Btime.Sec, status.Btime.Nsec), err
}
