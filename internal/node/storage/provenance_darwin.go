package storage

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readFileID returns the inode number and the birth time of file.
func readFileID(file vfs.File) (inode uint64, birthTime time.Time, err error) {
	var status unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &status)
	return status.Ino, time.Unix(status.Btim.Unix()), err
}
