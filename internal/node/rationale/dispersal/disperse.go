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

	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/core/timing"
	"github.com/lorvane/quorate/internal/node/rationale/codec"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

const (
	// A segment is full at targetSegmentBytes at the latest.
	targetSegmentBytes = 2 << 20
	// From maxWaitingBytes of unsealed replies, full segments do not wait for their seal time. Compressing
	// them all at that time would delay their votes.
	maxWaitingBytes = 1 << 20
	// fullSegmentDuration relates the size of a full segment to the rate of dispersal.
	fullSegmentDuration = 100 * time.Millisecond
	// sealerCount is the number of groups of segments that are compressed in parallel.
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
	// changed signals a first or a last text of a segment.
	changed chan struct{}
}

func newBatcher() batcher {
	return batcher{changed: make(chan struct{}, 1)}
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

// computeByteLimit returns the size at which a new segment is full: what the links have recently carried in
// fullSegmentDuration. The reader of one reply downloads its whole segment, so replies that become ready together
// must not form a segment that occupies a slow link for seconds.
func (b *batcher) computeByteLimit() int {
	return min(max(int(b.estimateBytesPerSecond()*fullSegmentDuration.Seconds()), minFullSegmentBytes), targetSegmentBytes)
}

// addText adds a reply that must be sealed at sealTime, or a dictionary. tag may be nil.
func (b *batcher) addText(text []byte, digest [32]byte, tag *codec.ReplyTag, isDictionary bool, sealTime time.Time) *pendingSegment {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isDictionary {
		// Retention keeps this segment longer than it may keep a reply.
		segment := &pendingSegment{texts: [][]byte{text}, byteCount: len(text), hasDictionary: true, done: make(chan struct{})}
		segment.waiterCount.Add(1)
		b.unsealed = slices.Insert(b.unsealed, 0, segment)
		wakeup.Send(b.changed)
		return segment
	}
	if len(b.unsealed) == 0 || b.unsealed[len(b.unsealed)-1].isFull() {
		b.unsealed = append(b.unsealed, &pendingSegment{byteLimit: b.computeByteLimit(), sealTime: sealTime, done: make(chan struct{})})
	}
	open := b.unsealed[len(b.unsealed)-1]
	open.waiterCount.Add(1)
	if tag != nil {
		// An erasure removes one copy for each tag.
		if slices.Contains(open.tags, *tag) {
			return open
		}
		open.tags = append(open.tags, *tag)
	}
	open.texts, open.digests = append(open.texts, text), append(open.digests, digest)
	open.byteCount += len(text)
	if len(open.texts) == 1 || open.isFull() {
		wakeup.Send(b.changed)
	}
	return open
}

// takeDueSegments removes the segments to seal at now. sealTime is that of the oldest other one, or zero.
func (b *batcher) takeDueSegments(now time.Time) (taken []*pendingSegment, sealTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	byteCount := 0
	for _, segment := range b.unsealed {
		byteCount += segment.byteCount
	}
	b.unsealed = slices.DeleteFunc(b.unsealed, func(segment *pendingSegment) bool {
		isTaken := !segment.sealTime.After(now) || segment.isFull() && byteCount >= maxWaitingBytes
		if isTaken {
			taken = append(taken, segment)
		}
		return isTaken
	})
	if len(b.unsealed) > 0 {
		sealTime = b.unsealed[0].sealTime
	}
	return taken, sealTime
}

// Disperse returns once a quorum of replicas has fsynced the shards that hold text. It retries
// through failures and partitions until ctx ends. The caller must not modify text afterwards,
// and should derive ctx from codec.WithAttempt.
func (s *Disperser) Disperse(ctx context.Context, text []byte) (codec.Locator, error) {
	return s.disperseText(ctx, text, false)
}

func (s *Disperser) disperseText(ctx context.Context, text []byte, isDictionary bool) (codec.Locator, error) {
	if len(text) > codec.MaxTextBytes {
		return codec.Locator{}, fmt.Errorf("the reply has %d bytes; the limit is %d", len(text), codec.MaxTextBytes)
	}
	digest := sha256.Sum256(text)
	var tag *codec.ReplyTag
	if s.GetLedgerState().TagsReplies {
		tag = codec.NewReplyTag(ctx, digest)
	}
	for {
		holders := s.GetHolders()
		segment := s.batcher.addText(text, digest, tag, isDictionary, s.schedule.addReply(time.Now()))
		if err := s.waitForResult(ctx, segment, holders); err == nil {
			s.batcher.recordSavedText(len(text))
			// The vote of a segment that was sealed early would otherwise count as late for the previous release.
			delay.Sleep(ctx, time.Until(segment.sealTime))
			return codec.Locator{Segment: segment.number, Digest: digest}, nil
		} else if !errors.Is(err, errSegmentConflict) && !errors.Is(err, errDictionaryLost) && !errors.Is(err, errVotersChanged) {
			return codec.Locator{}, err
		}
	}
}

func (s *Disperser) runBatcher() {
	var sealers errgroup.Group
	sealers.SetLimit(sealerCount)
	defer func() { _ = sealers.Wait() }()
	var number uint64
	var sealTimeout <-chan time.Time
	for {
		select {
		case <-s.batcher.changed:
		case <-sealTimeout:
		case <-s.ctx.Done():
			return
		}
		now := time.Now()
		segments, sealTime := s.batcher.takeDueSegments(now)
		if sealTimeout = nil; !sealTime.IsZero() {
			sealTimeout = time.After(sealTime.Sub(now))
		}
		for start, end, byteCount := 0, 1, 0; end <= len(segments); end++ {
			segment := segments[end-1]
			number = max(number+1, s.computeMinSegmentNumber())
			segment.number = number
			if segment.hasDictionary {
				segment.number += uint64(DictionaryLifetime)
			}
			if byteCount += segment.byteCount; byteCount >= maxWaitingBytes/2 || end == len(segments) {
				group := segments[start:end]
				sealers.Go(func() error { s.sealSegments(group); return nil })
				start, byteCount = end, 0
			}
		}
	}
}

// computeMinSegmentNumber follows the clock, because a counter would repeat after a lost disk. If a number
// does repeat, the holders refuse it and Disperse retries. Retention compares the number with certified
// times, so it is at least the ledger's time and at most timing.MaxSegmentLead later.
func (s *Disperser) computeMinSegmentNumber() uint64 {
	clockNumber, ledgerNumber := codec.ConvertToSegmentNumber(s.ReadClock()), codec.ConvertToSegmentNumber(s.GetLedgerState().Time)
	if ledgerNumber == 0 {
		return clockNumber
	}
	// The clock's fraction of a second separates the processes that see the same ledger time.
	return max(ledgerNumber, min(clockNumber, ledgerNumber+uint64(timing.MaxSegmentLead)-clockNumber%uint64(time.Second)))
}

// sealSegments queues the shards of all segments together, so that each holder gets them in one batch.
func (s *Disperser) sealSegments(segments []*pendingSegment) {
	shards := make([][]*wire.Shard, len(segments))
	for index, segment := range segments {
		segment.usedDictionary, segment.holders = s.selectDictionary(segment), s.GetHolders()
		codec.PackTaggedSegment(segment.texts, segment.digests, segment.tags, segment.usedDictionary, func(packed []byte) {
			shards[index] = segment.holders.Coder.EncodeSegment(codec.SegmentID{Number: segment.number, Author: uint32(s.Self)}, packed)
		})
		segment.texts, segment.digests, segment.tags = nil, nil, nil
	}
	for index, segment := range segments {
		s.queueShards(segment, shards[index])
	}
}
