package dispersal

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
)

// Segments that are not full are sealed at most once per timing.SealInterval, after sealBurst of them. A
// reply on a lightly loaded node therefore waits for nothing, and a busy node makes large segments.
const sealBurst = 8

const (
	// A segment is sealed as soon as it reaches targetSegmentBytes or codec.MaxSegmentTexts.
	targetSegmentBytes = 2 << 20
	// sealerCount is the number of segments that are compressed in parallel.
	sealerCount = 4
)

// minFullSegmentBytes keeps the proofs and index rows of a full segment's shards small beside their data.
const minFullSegmentBytes = 64 << 10

// batcher holds the segments that are not sealed yet. All but the last are full.
type batcher struct {
	mutex    sync.Mutex
	unsealed []*pendingSegment
	// savedBytes sums the replies that were saved until saveTime. Their weights decay by e in each second,
	// so it estimates the bytes per second.
	savedBytes float64
	saveTime   time.Time
	// started and filled signal a first and a last reply of a segment.
	started, filled chan struct{}
}

func newBatcher() batcher {
	return batcher{started: make(chan struct{}, 1), filled: make(chan struct{}, 1)}
}

// recordSavedText adds a saved reply of byteCount bytes to the rate of dispersal.
func (b *batcher) recordSavedText(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.savedBytes, b.saveTime = b.estimateBytesPerSecond()+float64(byteCount), time.Now()
}

func (b *batcher) estimateBytesPerSecond() float64 {
	return b.savedBytes * math.Exp(-time.Since(b.saveTime).Seconds())
}

// computeByteLimit returns the size at which a new segment is full: what the links have recently carried in two
// seal intervals. The reader of one reply downloads its whole segment, so replies that become ready together
// must not form a segment that occupies a slow link for seconds.
func (b *batcher) computeByteLimit() int {
	return min(max(int(b.estimateBytesPerSecond()*2*timing.SealInterval.Seconds()), minFullSegmentBytes), targetSegmentBytes)
}

func (b *batcher) addText(text []byte, isDictionary bool) *pendingSegment {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isDictionary {
		// Retention keeps this segment longer than it may keep a reply.
		segment := &pendingSegment{texts: [][]byte{text}, byteCount: len(text), hasDictionary: true, done: make(chan struct{})}
		segment.waiterCount.Add(1)
		b.unsealed = slices.Insert(b.unsealed, 0, segment)
		wakeup.Send(b.filled)
		return segment
	}
	if len(b.unsealed) == 0 || b.unsealed[len(b.unsealed)-1].isFull() {
		b.unsealed = append(b.unsealed, &pendingSegment{byteLimit: b.computeByteLimit(), done: make(chan struct{})})
		wakeup.Send(b.started)
	}
	open := b.unsealed[len(b.unsealed)-1]
	open.texts = append(open.texts, text)
	open.byteCount += len(text)
	open.waiterCount.Add(1)
	if open.isFull() {
		wakeup.Send(b.filled)
	}
	return open
}

func (b *batcher) takeSegments(onlyFull bool) (taken []*pendingSegment) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.unsealed = slices.DeleteFunc(b.unsealed, func(segment *pendingSegment) bool {
		isTaken := !onlyFull || segment.isFull()
		if isTaken {
			taken = append(taken, segment)
		}
		return isTaken
	})
	return taken
}

// Disperse returns once a quorum of replicas has fsynced the shards that hold text. It retries
// through failures and partitions until ctx ends. The caller must not modify text afterwards.
func (s *Disperser) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	return s.disperseText(ctx, text, false)
}

func (s *Disperser) disperseText(ctx context.Context, text []byte, isDictionary bool) (codec.Locator, error) {
	if len(text) > codec.MaxTextBytes {
		return codec.Locator{}, fmt.Errorf("the reply has %d bytes; the limit is %d", len(text), codec.MaxTextBytes)
	}
	digest := sha256.Sum256(text)
	for {
		segment := s.batcher.addText(text, isDictionary)
		if err := s.waitForResult(ctx, segment); err == nil {
			s.batcher.recordSavedText(len(text))
			return codec.Locator{Segment: segment.number, Digest: digest}, nil
		} else if !errors.Is(err, errSegmentConflict) && !errors.Is(err, errDictionaryLost) {
			return codec.Locator{}, err
		}
	}
}

func (s *Disperser) runBatcher() {
	var sealers errgroup.Group
	sealers.SetLimit(sealerCount)
	defer func() { _ = sealers.Wait() }()
	limiter := rate.NewLimiter(rate.Every(timing.SealInterval), sealBurst)
	var number uint64
	var sealTimeout <-chan time.Time
	for {
		started, onlyFull := s.batcher.started, false
		if sealTimeout != nil {
			started = nil
		}
		select {
		case <-started:
			if delay := limiter.Reserve().Delay(); delay > 0 {
				sealTimeout = time.After(delay)
				continue
			}
		case <-sealTimeout:
			sealTimeout = nil
		case <-s.batcher.filled:
			onlyFull = true
		case <-s.ctx.Done():
			return
		}
		for _, segment := range s.batcher.takeSegments(onlyFull) {
			number = max(number+1, s.computeMinSegmentNumber())
			segment.number = number
			if segment.hasDictionary {
				segment.number += uint64(DictionaryLifetime)
			}
			sealers.Go(func() error { s.sealSegment(segment); return nil })
		}
	}
}

// maxClockLead bounds the time by which a segment's number exceeds the ledger's time, and so the time by which
// a clock that is ahead keeps the segment past a retention horizon.
const maxClockLead = 10 * time.Second

// computeMinSegmentNumber follows the clock, because a counter would repeat after a lost disk. If a number
// does repeat, the holders refuse it and Disperse retries. Retention compares the number with certified
// times, so it is at least the ledger's time and at most maxClockLead later.
func (s *Disperser) computeMinSegmentNumber() uint64 {
	clockNumber, ledgerNumber := codec.ConvertToSegmentNumber(s.ReadClock()), codec.ConvertToSegmentNumber(s.GetLedgerState().Time)
	if ledgerNumber == 0 {
		return clockNumber
	}
	// The clock's fraction of a second separates the processes that see the same ledger time.
	return max(ledgerNumber, min(clockNumber, ledgerNumber+uint64(maxClockLead)-clockNumber%uint64(time.Second)))
}

func (s *Disperser) sealSegment(segment *pendingSegment) {
	segment.usedDictionary = s.selectDictionary(segment)
	codec.PackSegment(segment.texts, segment.usedDictionary, func(packed []byte) {
		shards := s.Coder.EncodeSegment(codec.SegmentID{Number: segment.number, Author: uint32(s.Self)}, packed)
		segment.texts = nil
		s.queueShards(segment, shards)
	})
}
