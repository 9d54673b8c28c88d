// Package processors fits the Go scheduler to the load of the process.
//
// A lightly loaded node does a few microseconds of work for each message, on several goroutines in turn. With
// idle processors, the runtime wakes another thread at each handover, which costs more than the work.
package processors

import (
	"math"
	"runtime"
	"syscall"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	// sampleInterval equals the interval of the transport's heartbeats, whose wakeup a sample shares.
	sampleInterval = 250 * time.Millisecond
	// A processor is added above maxUsage of the current ones, and removed if the others would stay below minUsage.
	minUsage, maxUsage = 0.3, 0.4
	// A single sample above saturatedUsage gives the process all its processors.
	saturatedUsage = 0.75
	// usageWeight is the weight of a new sample in the moving average.
	usageWeight = 0.2
	// With a single processor, a background job delays each message by a time slice of 10 ms. That added 0.3 s to
	// the p99 of the overhead, for 8% less CPU time.
	minProcessorCount = 2
)

// controller selects a number of processors from 1 to maxCount.
type controller struct {
	count, maxCount int
	// meanCores is the moving average of the CPU time per second.
	meanCores float64
	// hasSpareProcessors is false while the process uses more than saturatedUsage of maxCount. Until then,
	// a processor that a blocked system call holds for longer delays no goroutine.
	hasSpareProcessors bool
}

// newController starts with all processors, for the replay at a start.
func newController(maxCount int) *controller {
	return &controller{count: maxCount, maxCount: maxCount, meanCores: maxUsage * float64(maxCount)}
}

// addSample takes the CPU time per second of the last interval, and returns the number of processors for the next.
func (c *controller) addSample(usedCores float64) int {
	if usedCores > saturatedUsage*float64(c.count) {
		c.meanCores = max(c.meanCores, maxUsage*float64(c.maxCount))
	} else {
		c.meanCores += usageWeight * (usedCores - c.meanCores)
	}
	c.count = max(min(c.count, int(math.Ceil(c.meanCores/minUsage))), int(math.Ceil(c.meanCores/maxUsage)), 1)
	c.count = min(c.count, c.maxCount)
	c.hasSpareProcessors = max(usedCores, c.meanCores) <= saturatedUsage*float64(c.maxCount)
	return c.count
}

// FollowLoad adjusts GOMAXPROCS, up to its current value, for the rest of the process's life. It does not return.
func FollowLoad() {
	c := newController(runtime.GOMAXPROCS(0))
	for lastTime, lastCPUTime := time.Now(), measureCPUTime(); ; {
		time.Sleep(delay.GetTimeToMultiple(sampleInterval))
		now, cpuTime, previous := time.Now(), measureCPUTime(), *c
		if now.Sub(lastTime) < sampleInterval/2 {
			continue
		}
		if count := c.addSample(float64(cpuTime-lastCPUTime) / float64(now.Sub(lastTime))); count != previous.count {
			runtime.GOMAXPROCS(min(max(count, minProcessorCount), c.maxCount))
		}
		if c.hasSpareProcessors != previous.hasSpareProcessors {
			setCoarseTimers(c.hasSpareProcessors)
		}
		lastTime, lastCPUTime = now, cpuTime
	}
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
