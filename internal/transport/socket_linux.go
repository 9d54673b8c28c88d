//go:build !race

package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawSocket reads and writes a TCP connection without telling the scheduler, as its calls never block. An
// ordinary system call wakes the runtime's monitor thread, which costs an idle node more than the call.
type rawSocket struct {
	*net.TCPConn
	raw syscall.RawConn
}

// wrapSocket returns a rawSocket if connection is a TCP connection.
func wrapSocket(connection net.Conn) net.Conn {
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
		return rawSocket{tcp, raw}
	}
	return connection
}

func callSocket(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		result, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		if errno == 0 {
			return int(result), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}

func (s rawSocket) Read(buffer []byte) (byteCount int, err error) {
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) bool {
		byteCount, errno = callSocket(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case byteCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return byteCount, nil
}

func (s rawSocket) Write(buffer []byte) (byteCount int, err error) {
	var errno syscall.Errno
	err = s.raw.Write(func(descriptor uintptr) bool {
		for errno = 0; errno == 0 && byteCount < len(buffer); {
			var writtenCount int
			writtenCount, errno = callSocket(syscall.SYS_WRITE, descriptor, buffer[byteCount:])
			byteCount += writtenCount
		}
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("write", errno)
	}
	return byteCount, err
}
