package ledger

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// elementsPerTask votes or tallies take a few hundred microseconds, which repays the wakeup of a thread.
const elementsPerTask = 128

// runTasks calls every task once and returns when all have finished. The tasks must write disjoint
// memory and read nothing that another writes, so that no result depends on their order. elementCount
// is the number of votes, claims or tallies in all tasks; a small one keeps them on this goroutine.
func (l *Ledger) runTasks(tasks []func(), elementCount int) {
	// The caller works too and waits for tasks, not for workers, so a worker that gets no processor delays nothing.
	var unfinished sync.WaitGroup
	var startedCount atomic.Int64
	unfinished.Add(len(tasks))
	runWorker := func() {
		for count := startedCount.Add(1); count <= int64(len(tasks)); count = startedCount.Add(1) {
			tasks[count-1]()
			unfinished.Done()
		}
	}
	if workerCount := min(len(tasks), elementCount/elementsPerTask); workerCount > 1 && !l.options.IsSequential {
		for range min(workerCount, runtime.GOMAXPROCS(0)) - 1 {
			go runWorker()
		}
	}
	runWorker()
	unfinished.Wait()
}
