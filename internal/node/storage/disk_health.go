package storage

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// stallThreshold is the duration from which a write or fsync counts as stalled.
	stallThreshold = 3 * time.Second
	// minObservedDuration is the time for which the running process must have seen an operation pending. A
	// pause of the process adds to the duration of an operation that has long returned from the kernel.
	minObservedDuration = time.Second
	// stallReportLifetime exceeds the 2 s between Pebble's reports of one stalled operation.
	stallReportLifetime = 3 * time.Second
)

// DiskMonitor detects the writes and fsyncs of FileSystem that do not return.
type DiskMonitor struct {
	io.Closer
	FileSystem vfs.FS
	lastReport atomic.Pointer[stallReport]
	logger     *slog.Logger
	warnings   rate.Sometimes

	mutex sync.Mutex
	// slowTimes holds, by path, when Pebble last reported a slow operation.
	slowTimes map[string]time.Time
}

type stallReport struct {
	err  error
	time time.Time
}

// NewDiskMonitor wraps disk. The caller must close the monitor after the files.
func NewDiskMonitor(disk vfs.FS, logger *slog.Logger) *DiskMonitor {
	monitor := &DiskMonitor{logger: logger, warnings: rate.Sometimes{Interval: 10 * time.Second}, slowTimes: map[string]time.Time{}}
	monitor.FileSystem, monitor.Closer = vfs.WithDiskHealthChecks(disk, minObservedDuration, nil, monitor.recordSlowOperation)
	return monitor
}

// recordSlowOperation reports a stall if Pebble's previous tick has found the same operation pending.
func (m *DiskMonitor) recordSlowOperation(slow vfs.DiskSlowInfo) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.slowTimes, func(_ string, slowTime time.Time) bool { return time.Since(slowTime) >= stallReportLifetime })
	observedDuration := time.Since(m.slowTimes[slow.Path])
	m.slowTimes[slow.Path] = time.Now()
	if slow.Duration < max(stallThreshold, observedDuration) || observedDuration < minObservedDuration {
		return
	}
	err := fmt.Errorf("%s of %s has not returned for %s; check or replace the disk", slow.OpType, slow.Path, slow.Duration.Round(time.Second))
	m.lastReport.Store(&stallReport{err, time.Now()})
	m.warnings.Do(func() { m.logger.Warn("the disk is stalled", "error", err) })
}

// CheckStall returns an error while an operation is stalled. It does not block.
func (m *DiskMonitor) CheckStall() error {
	if report := m.lastReport.Load(); report != nil && time.Since(report.time) < stallReportLifetime {
		return report.err
	}
	return nil
}

const fullDiskInstruction = "free or add space on the volume, without deleting any file of the data directory, and restart the node"

var repairInstructions = map[syscall.Errno]string{
	syscall.ENOSPC: fullDiskInstruction,
	syscall.EDQUOT: fullDiskInstruction,
	syscall.EMFILE: "raise the limit of open files (LimitNOFILE or ulimit -n) and restart the node",
	syscall.EROFS:  "check the disk, mount it for writing and restart the node",
	syscall.EIO:    "replace the disk and restart the node, which then recovers from its peers",
}

// AddRepairInstruction appends what the operator must do, if err is a known failure of the disk.
func AddRepairInstruction(err error) error {
	if errno, _ := errors.AsType[syscall.Errno](err); repairInstructions[errno] != "" {
		return fmt.Errorf("%w; %s", err, repairInstructions[errno])
	}
	return err
}
