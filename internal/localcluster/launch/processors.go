package launch

import (
	"context"
	"runtime"
	"syscall"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	processorSampleInterval = 200 * time.Millisecond
	// A process that uses at most lightLoadCores in minLightSampleCount consecutive samples is
	// lightly loaded. The same work takes less CPU on one processor, which is the hysteresis.
	lightLoadCores      = 0.6
	minLightSampleCount = 10
)

// processorScaler chooses GOMAXPROCS from the CPU use of the process.
type processorScaler struct {
	maxCount         int
	lightSampleCount int
}

// selectCount takes the number of cores that the process has used since the last call.
func (s *processorScaler) selectCount(usedCores float64) int {
	if s.lightSampleCount++; usedCores > lightLoadCores {
		s.lightSampleCount = 0
	}
	if s.lightSampleCount >= minLightSampleCount {
		return 1
	}
	return s.maxCount
}

// scaleProcessors lowers GOMAXPROCS to 1 during light load, until ctx ends. While a processor is
// idle, the runtime wakes a thread for each goroutine that becomes runnable, and that is a quarter
// of the CPU time of a lightly loaded node (journal/low-load.md).
func scaleProcessors(ctx context.Context) {
	scaler := processorScaler{maxCount: runtime.GOMAXPROCS(0)}
	defer runtime.GOMAXPROCS(scaler.maxCount)
	sampleTime, cpuTime := time.Now(), getCPUTime()
	for delay.Sleep(ctx, delay.GetTimeToMultiple(processorSampleInterval)) {
		previousSampleTime, previousCPUTime := sampleTime, cpuTime
		sampleTime, cpuTime = time.Now(), getCPUTime()
		runtime.GOMAXPROCS(scaler.selectCount((cpuTime - previousCPUTime).Seconds() / sampleTime.Sub(previousSampleTime).Seconds()))
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
