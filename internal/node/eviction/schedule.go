package eviction

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lorvane/quorate/internal/archive"
	"github.com/lorvane/quorate/internal/core/replica"
)

const (
	// maxRunningTaskCount lets the indexes of two packs arrive while the batches of a third run.
	maxRunningTaskCount = 3
	// maxTaskCount is the distance at which a node stops reading ahead of its prefix. With full packs, it covers 3,000 records a second for 85 s.
	maxTaskCount = 1024
	// maxFailedTaskCount bounds the downloads that each pass repeats while a bucket is damaged. No later task starts.
	maxFailedTaskCount = 8
)

// task is the read-back of consecutive records of one pack.
type task struct {
	// The node has passed the task's records before nextIndex, and vouches for those from vouchedIndex on.
	vouchedIndex, nextIndex, endIndex uint64
	// startTime is when the node reads the records unless its peers have.
	startTime   time.Time
	standbyRank int
	isRunning   bool
	// err is the failure of the record at nextIndex.
	err error
}

type taskResult struct {
	task     *task
	outcomes []recordOutcome
}

// coverFinder returns the first record of [firstIndex, endIndex) that the peers do not cover, or endIndex.
type coverFinder func(firstIndex, endIndex uint64) uint64

// checkFactory returns a function that has the result of pageCheck.verifyRecords, and that may run on another goroutine.
type checkFactory func(ctx context.Context, firstIndex, endIndex uint64) func() []recordOutcome

// schedule decides when a node reads which records. A reader starts a task at once. A standby reader waits from the moment
// at which it has started all its earlier tasks, so it stays idle while the readers are only as far behind as itself.
type schedule struct {
	ctx          context.Context
	cancel       context.CancelFunc
	standbyDelay time.Duration
	// tasks covers the records from the prefix to endIndex, in order.
	tasks        []*task
	endIndex     uint64
	running      sync.WaitGroup
	runningCount int
	// Each value of results must be passed to finishTask.
	results chan taskResult
}

func newSchedule(ctx context.Context, standbyDelay time.Duration) *schedule {
	ctx, cancel := context.WithCancel(ctx)
	return &schedule{ctx: ctx, cancel: cancel, standbyDelay: standbyDelay, results: make(chan taskResult, maxRunningTaskCount)}
}

func (s *schedule) stop() {
	s.cancel()
	s.running.Wait()
}

// startTasks starts the earliest due tasks below endIndex.
func (s *schedule) startTasks(endIndex uint64, getStandbyRank func(uint64) int, findCoveredEnd coverFinder, newCheck checkFactory) {
	failedCount, now := 0, time.Now()
	for position := 0; position < maxTaskCount && s.runningCount < maxRunningTaskCount && failedCount < maxFailedTaskCount; position++ {
		if position == len(s.tasks) {
			first := s.endIndex
			if first >= endIndex {
				return
			}
			s.endIndex = min(endIndex, archive.GetBundleStart(first)+archive.BundleSize)
			rank := getStandbyRank(first)
			s.tasks = append(s.tasks, &task{
				vouchedIndex: first, nextIndex: first, endIndex: s.endIndex, standbyRank: rank, startTime: now.Add(time.Duration(rank) * s.standbyDelay),
			})
		}
		next := s.tasks[position]
		if findCoveredEnd(next.nextIndex, next.endIndex) == next.endIndex {
			continue
		}
		if next.err != nil {
			failedCount++
		}
		if !next.isRunning && !now.Before(next.startTime) {
			next.isRunning = true
			s.runningCount++
			check := newCheck(s.ctx, next.nextIndex, next.endIndex)
			s.running.Go(func() { s.results <- taskResult{next, check()} })
		}
	}
}

// finishTask passes the records up to the first that has failed.
func (s *schedule) finishTask(result taskResult) {
	finished := result.task
	s.runningCount--
	finished.isRunning, finished.err = false, nil
	for _, outcome := range result.outcomes {
		if outcome.err != nil {
			// The readers retry in their next pass, and keep their lead over the standby readers.
			retryDelay := max(time.Duration(finished.standbyRank)*s.standbyDelay, s.standbyDelay/passesPerEviction/2)
			finished.err, finished.startTime = outcome.err, time.Now().Add(retryDelay)
			return
		}
		if finished.nextIndex++; outcome.isLacking {
			finished.vouchedIndex = finished.nextIndex
		}
	}
}

// extendRange adds to verified the following records that the node has passed or that its peers cover, and removes their tasks.
func (s *schedule) extendRange(verified *replica.VerifiedRange, findCoveredEnd coverFinder) {
	for {
		verified.Size = max(verified.Size, findCoveredEnd(verified.Size, math.MaxUint64))
		s.tasks = slices.DeleteFunc(s.tasks, func(passed *task) bool { return passed.endIndex <= verified.Size })
		if len(s.tasks) == 0 {
			s.endIndex = verified.Size
			return
		}
		first := s.tasks[0]
		if first.nextIndex <= verified.Size {
			// The peers may have passed a record during its check, and deleted the shards that it needed.
			if first.nextIndex < verified.Size && !first.isRunning {
				first.vouchedIndex, first.nextIndex, first.err = verified.Size, verified.Size, nil
			}
			return
		}
		if first.vouchedIndex > verified.Size {
			verified.FirstIndex = first.vouchedIndex
		}
		verified.Size = first.nextIndex
	}
}

// findFailure returns the reason why the node has not passed the record at recordIndex, which must follow its prefix, or nil.
func (s *schedule) findFailure(recordIndex uint64) error {
	if len(s.tasks) == 0 {
		return nil
	}
	if first := s.tasks[0]; first.err != nil && first.nextIndex == recordIndex && !errors.Is(first.err, errScopeChanged) {
		return fmt.Errorf("record %d: %w", recordIndex, first.err)
	}
	return nil
}

// listVerifiedRanges returns the earliest records of the tasks for which the node vouches.
func (s *schedule) listVerifiedRanges() (ranges []replica.RecordRange) {
	for _, verified := range s.tasks {
		switch last := len(ranges) - 1; {
		case verified.vouchedIndex == verified.nextIndex:
		case last >= 0 && ranges[last].EndIndex == verified.vouchedIndex:
			ranges[last].EndIndex = verified.nextIndex
		case len(ranges) < replica.MaxLaterRangeCount:
			ranges = append(ranges, replica.RecordRange{FirstIndex: verified.vouchedIndex, EndIndex: verified.nextIndex})
		}
	}
	return ranges
}
