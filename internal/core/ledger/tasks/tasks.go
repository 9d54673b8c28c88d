// Package tasks spreads the independent work of one commit over several goroutines.
package tasks

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Runner runs tasks concurrently, unless IsSequential keeps them on the caller's goroutine.
type Runner struct{ IsSequential bool }

// ElementsPerTask votes or tallies take a few hundred microseconds, which repays the wakeup of a thread.
const ElementsPerTask = 128

// Run calls every task once and returns when all have finished. The tasks must write disjoint
// memory and read nothing that another writes, so that no result depends on their order. elementCount
// is the number of votes, claims or tallies in all tasks; a small one keeps them on this goroutine.
func (r Runner) Run(tasks []func(), elementCount int) {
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
	if workerCount := min(len(tasks), elementCount/ElementsPerTask); workerCount > 1 && !r.IsSequential {
		for range min(workerCount, runtime.GOMAXPROCS(0)) - 1 {
			go runWorker()
		}
	}
	runWorker()
	unfinished.Wait()
}
