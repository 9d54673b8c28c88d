package launch

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugePageChunkBytes is small enough for any machine's overcommit limit.
const hugePageChunkBytes = 64 << 20

// requestHugePages asks the kernel for transparent huge pages in the address range of the heap.
// Many distributions grant them only on request, and the Go runtime makes none. The chunks are
// never touched, and the advice outlives them. A kernel without huge pages refuses it, harmlessly.
func requestHugePages() {
	chunks := make([][]byte, nodeMemoryLimitBytes/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE)
	}
	// A chunk that was collected early would be reused, and zeroed, for a later one.
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
