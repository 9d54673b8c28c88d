package rationale

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Disperse puts a reply into a new segment after each of these errors.
var (
	errSegmentConflict = errors.New("the segment number is already in use")
	errTooFewHolders   = errors.New("too few holders acknowledged the high-rate code in time")
)

// dispersal is one segment, from its first reply until enough holders have stored it.
type dispersal struct {
	// These fields belong to the batcher, and then to the sealer.
	texts     [][]byte
	byteCount int
	byteLimit int
	number    uint64
	// hasVocabulary is set if a text is a vocabulary, which must not depend on another.
	hasVocabulary bool
	// needsBaseCode is set for the texts that may not wait for the stragglers.
	needsBaseCode bool
	isHighRate    bool
	sealTime      time.Time
	// sealed is closed once the fields above are final.
	sealed chan struct{}

	waiterCount, storedCount, conflictCount atomic.Int32
	hasQuorum                               atomic.Bool
	// done is closed once err is final.
	done       chan struct{}
	completion sync.Once
	err        error

	stragglerWait sync.Once
}

func (d *dispersal) isFull() bool {
	return d.byteCount >= d.byteLimit || len(d.texts) >= maxSegmentTexts
}

// waitForResult returns the result of the segment, or the error of ctx. It returns errTooFewHolders if
// the segment is in the high-rate code and still has no result when due is ready and any congestion has ended.
func (s *Service) waitForResult(ctx context.Context, segment *dispersal, due <-chan time.Time) error {
	defer segment.waiterCount.Add(-1)
	var sealed <-chan struct{}
	for {
		select {
		case <-segment.done:
			return segment.err
		case <-due:
			if s.quorumQueue.isCongested() {
				due = time.After(timelyQuorumTime)
			} else {
				sealed = segment.sealed
			}
		case <-sealed:
			if sealed = nil; segment.isHighRate {
				return errTooFewHolders
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ctx.Done():
			return ErrClosed
		}
	}
}

// setResult has no effect after the first call.
func (d *dispersal) setResult(err error) {
	d.completion.Do(func() {
		d.err = err
		close(d.done)
	})
}

// recordAnswer counts the answer of one holder, which answers at most once. A segment is saved once
// f more holders have stored it than its code has data shards.
func (s *Service) recordAnswer(segment *dispersal, isStored bool) {
	membership := s.membership.Load()
	quorum, faultLimit := membership.GetQuorum(), membership.GetFaultLimit()
	if !isStored {
		if int(segment.conflictCount.Add(1)) > faultLimit {
			segment.setResult(errSegmentConflict)
		}
		return
	}
	storedCount, highRateHolderCount := int(segment.storedCount.Add(1)), s.coder.highRate.dataShardCount+faultLimit
	switch storedCount {
	case quorum:
		segment.hasQuorum.Store(true)
		if !segment.isHighRate {
			segment.setResult(nil)
		}
		time.AfterFunc(s.codeSelector.recordQuorum(time.Since(segment.sealTime)), func() { s.settleStragglers(segment, errTooFewHolders) })
	case highRateHolderCount:
		s.settleStragglers(segment, nil)
	}
}

// settleStragglers ends the wait for the holders beyond a quorum. Only its first call has an effect.
func (s *Service) settleStragglers(segment *dispersal, err error) {
	segment.stragglerWait.Do(func() {
		s.codeSelector.recordOutcome(segment, err == nil)
		segment.setResult(err)
	})
}
