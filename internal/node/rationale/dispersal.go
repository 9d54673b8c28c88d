package rationale

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// errSegmentConflict makes Disperse put its reply into a new segment.
var errSegmentConflict = errors.New("the segment number is already in use")

// errVocabularyLost has the same effect. The new segment does not use that vocabulary.
var errVocabularyLost = errors.New("more than f holders lack the vocabulary of the segment")

// dispersal is one segment, from its first reply until enough holders have stored it.
type dispersal struct {
	// These fields belong to the batcher, and then to the sealer.
	texts     [][]byte
	byteCount int
	byteLimit int
	number    uint64
	// hasVocabulary is set if the only text is a vocabulary, which must not depend on another.
	hasVocabulary bool
	// usedVocabulary is the one with which the segment was packed, or nil.
	usedVocabulary *vocabulary

	waiterCount, storedCount, conflictCount atomic.Int32
	// lackingCount counts the holders that have stored the shard and lack usedVocabulary.
	lackingCount atomic.Int32
	// done is closed once err is final.
	done       chan struct{}
	completion sync.Once
	err        error
}

func (d *dispersal) isFull() bool {
	return d.hasVocabulary || d.byteCount >= d.byteLimit || len(d.texts) >= maxSegmentTexts
}

// waitForResult returns the result of the segment, or the error of ctx.
func (s *Service) waitForResult(ctx context.Context, segment *dispersal) error {
	defer segment.waiterCount.Add(-1)
	select {
	case <-segment.done:
		return segment.err
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return ErrClosed
	}
}

// setResult has no effect after the first call.
func (d *dispersal) setResult(err error) {
	d.completion.Do(func() {
		d.err = err
		close(d.done)
	})
}

// recordAnswer counts the answer of one holder, which answers at most once.
func (s *Service) recordAnswer(segment *dispersal, isStored, lacksVocabulary bool) {
	membership := s.membership.Load()
	quorum, faultLimit := membership.GetQuorum(), membership.GetFaultLimit()
	if !isStored {
		if int(segment.conflictCount.Add(1)) > faultLimit {
			segment.setResult(errSegmentConflict)
		}
		return
	}
	// A quorum of which at most f lack the vocabulary can rebuild it.
	lacksVocabulary = lacksVocabulary && segment.usedVocabulary != nil
	if lacksVocabulary && int(segment.lackingCount.Add(1)) > faultLimit {
		s.vocabulary.CompareAndSwap(segment.usedVocabulary, nil)
		segment.setResult(errVocabularyLost)
		return
	}
	if int(segment.storedCount.Add(1)) == quorum {
		segment.setResult(nil)
	}
}
