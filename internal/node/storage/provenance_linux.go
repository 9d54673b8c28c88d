package storage

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readFileID returns the inode number and the birth time of file. The time is 0 if the file system keeps none.
func readFileID(file vfs.File) (inode uint64, birthTime time.Time, err error) {
	var status unix.Statx_t
	err = unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	return status.Ino, time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)), err
}
