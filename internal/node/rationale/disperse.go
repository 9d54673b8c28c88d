package rationale

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lorvane/quorate/internal/concurrency/wakeup"
)

// Segments that are not full are sealed at most once per sealInterval, after a burst. A reply on
// a lightly loaded node therefore waits for nothing, and a busy node makes large segments.
const (
	sealInterval = 50 * time.Millisecond
	sealBurst    = 8
)

var errSegmentConflict = errors.New("the segment number is already in use")

// dispersal is one segment, from its first reply until a quorum has stored it.
type dispersal struct {
	// These fields belong to the batcher, and then to the sealer.
	texts     [][]byte
	byteCount int
	number    uint64
	// hasVocabulary is set if a text is a vocabulary, which must not depend on another.
	hasVocabulary bool

	waiterCount, storedCount, conflictCount atomic.Int32
	// done is closed once err is final.
	done chan struct{}
	err  error
}

func (d *dispersal) isFull() bool {
	return d.byteCount >= targetSegmentBytes || len(d.texts) >= maxSegmentTexts
}

// recordAnswer counts the answer of one holder. Each holder answers at most once.
func (d *dispersal) recordAnswer(stored bool, quorum, faultLimit int) {
	// The two thresholds add up to n+1, so at most one is reached.
	if stored && int(d.storedCount.Add(1)) == quorum {
		close(d.done)
	} else if !stored && int(d.conflictCount.Add(1)) == faultLimit+1 {
		d.err = errSegmentConflict
		close(d.done)
	}
}

// batcher holds the segments that are not sealed yet. All but the last are full.
type batcher struct {
	mutex    sync.Mutex
	unsealed []*dispersal
	// started and filled signal a first and a last reply of a segment.
	started, filled chan struct{}
}

func newBatcher() batcher {
	return batcher{started: make(chan struct{}, 1), filled: make(chan struct{}, 1)}
}

func (b *batcher) addText(text []byte, isVocabulary bool) *dispersal {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.unsealed) == 0 || b.unsealed[len(b.unsealed)-1].isFull() {
		b.unsealed = append(b.unsealed, &dispersal{done: make(chan struct{})})
		wakeup.Send(b.started)
	}
	open := b.unsealed[len(b.unsealed)-1]
	open.texts = append(open.texts, text)
	open.byteCount += len(text)
	open.hasVocabulary = open.hasVocabulary || isVocabulary
	open.waiterCount.Add(1)
	if open.isFull() {
		wakeup.Send(b.filled)
	}
	return open
}

func (b *batcher) takeSegments(onlyFull bool) []*dispersal {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	taken := b.unsealed
	b.unsealed = nil
	if last := len(taken) - 1; onlyFull && last >= 0 && !taken[last].isFull() {
		taken, b.unsealed = taken[:last], append(b.unsealed, taken[last])
	}
	return taken
}

// Disperse returns once a quorum of replicas has fsynced the shards that hold text. It retries
// through failures and partitions until ctx ends. The caller must not modify text afterwards.
func (s *Service) Disperse(ctx context.Context, text []byte) (Locator, error) {
	return s.disperseText(ctx, text, false)
}

func (s *Service) disperseText(ctx context.Context, text []byte, isVocabulary bool) (Locator, error) {
	if len(text) > MaxTextBytes {
		return Locator{}, fmt.Errorf("the reply has %d bytes; the limit is %d", len(text), MaxTextBytes)
	}
	digest := sha256.Sum256(text)
	for s.ctx.Err() == nil {
		segment := s.batcher.addText(text, isVocabulary)
		select {
		case <-segment.done:
			if segment.err == nil {
				return Locator{segment.number, digest}, nil
			}
		case <-ctx.Done():
			segment.waiterCount.Add(-1)
			return Locator{}, ctx.Err()
		case <-s.ctx.Done():
		}
	}
	return Locator{}, ErrClosed
}

func (s *Service) runBatcher() {
	var sealers errgroup.Group
	sealers.SetLimit(sealerCount)
	defer func() { _ = sealers.Wait() }()
	limiter := rate.NewLimiter(rate.Every(sealInterval), sealBurst)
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
			// Numbers come from the clock because a counter would repeat after a lost disk. If a
			// clock that was set back repeats one, the holders refuse it and Disperse retries.
			number = max(number+1, uint64(s.settings.readClock().UnixNano()))
			segment.number = number
			sealers.Go(func() error { s.sealSegment(segment); return nil })
		}
	}
}

func (s *Service) sealSegment(segment *dispersal) {
	shards := s.coder.encodeTexts(segmentID{segment.number, uint32(s.config.Self)}, s.selectVocabulary(segment), segment.texts)
	segment.texts = nil
	for holder, shard := range shards {
		s.peers[holder].outbox.addDelivery(delivery{segment, shard})
	}
}
