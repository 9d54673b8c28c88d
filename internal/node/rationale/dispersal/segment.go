package dispersal

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lorvane/quorate/internal/node/rationale/clusterview"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/node/rationale/shardstore"
)

// errSegmentConflict makes Disperse put its reply into a new segment.
var errSegmentConflict = errors.New("the segment number is already in use")

// errDictionaryLost has the same effect. The new segment does not use that dictionary.
var errDictionaryLost = errors.New("more than f holders lack the dictionary of the segment")

// errVotersChanged has the same effect, because too few of the former voters may still answer.
var errVotersChanged = errors.New("the voters have changed")

// pendingSegment is one segment, from its first reply until enough holders have stored it.
type pendingSegment struct {
	// These fields belong to the batcher, and then to the sealer.
	texts [][]byte
	// digests holds the hash of each reply, and none for a dictionary.
	digests   [][32]byte
	tags      []codec.ReplyTag
	byteCount int
	byteLimit int
	number    uint64
	// sealTime is the latest time for the seal. It is zero for a dictionary.
	sealTime time.Time
	// hasDictionary is set if the only text is a dictionary, which must not depend on another.
	hasDictionary bool
	// usedDictionary is the one with which the segment was packed, or nil.
	usedDictionary *codec.Dictionary
	// holders are those for which it is coded.
	holders *clusterview.Holders

	waiterCount, storedCount, conflictCount atomic.Int32
	// lackingCount counts the holders that have stored the shard and lack usedDictionary.
	lackingCount atomic.Int32
	// done is closed once err is final.
	done       chan struct{}
	completion sync.Once
	err        error
}

func (d *pendingSegment) isFull() bool {
	return d.hasDictionary || d.byteCount >= d.byteLimit || len(d.texts) >= codec.MaxSegmentTexts
}

// waitForResult returns the result of the segment, or the error of ctx. holders precede its sealing.
func (s *Disperser) waitForResult(ctx context.Context, segment *pendingSegment, holders *clusterview.Holders) error {
	defer segment.waiterCount.Add(-1)
	select {
	case <-segment.done:
		return segment.err
	case <-holders.Replaced:
		return errVotersChanged
	case <-ctx.Done():
		return ctx.Err()
	case <-s.ctx.Done():
		return shardstore.ErrClosed
	}
}

// setResult has no effect after the first call.
func (d *pendingSegment) setResult(err error) {
	d.completion.Do(func() {
		d.err = err
		close(d.done)
	})
}

// recordAnswer counts the answer of one holder, which answers at most once.
func (s *Disperser) recordAnswer(segment *pendingSegment, isStored, lacksDictionary bool) {
	quorum, faultLimit := segment.holders.Quorum, segment.holders.FaultLimit
	if !isStored {
		if int(segment.conflictCount.Add(1)) > faultLimit {
			segment.setResult(errSegmentConflict)
		}
		return
	}
	// A quorum of which at most f lack the dictionary can rebuild it.
	lacksDictionary = lacksDictionary && segment.usedDictionary != nil
	if lacksDictionary && int(segment.lackingCount.Add(1)) > faultLimit {
		s.dictionary.CompareAndSwap(segment.usedDictionary, nil)
		segment.setResult(errDictionaryLost)
		return
	}
	if int(segment.storedCount.Add(1)) == quorum {
		if !segment.hasDictionary {
			s.schedule.recordDispersal(time.Now(), time.Since(segment.sealTime))
		}
		segment.setResult(nil)
	}
}
