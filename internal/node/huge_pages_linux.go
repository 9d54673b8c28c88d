package node

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugePageChunkBytes is small enough for the kernel's overcommit heuristic on any machine.
const hugePageHeapBytes, hugePageChunkBytes = 1536 << 20, 64 << 20

// requestHugePages asks for transparent huge pages in the first hugePageHeapBytes of the heap, which saves
// a loaded node 5% of its CPU time. Many distributions grant them only on request, and the Go runtime makes
// none. The chunks are never touched, and the advice outlives them. A kernel without huge pages refuses it.
func requestHugePages() {
	chunks := make([][]byte, hugePageHeapBytes/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE)
	}
	// A chunk that was collected early would be reused, and zeroed, for a later one.
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
