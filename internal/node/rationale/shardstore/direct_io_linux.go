package shardstore

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO sets O_DIRECT on file. A file system without direct I/O refuses the flag, and
// the writes are then buffered and equally durable after an fsync.
func enableDirectIO(file vfs.File) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
}
