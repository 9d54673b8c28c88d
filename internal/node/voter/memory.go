package voter

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/node/spool"
)

// This file bounds the memory of claims and replies in bytes. journal/bugs/replies-exceed-memory.md has the sums.

const (
	// maxSpoolBytes exceeds maxReplyBytes, so replies that await a stalled dispersal stop the admissions before they use the disk.
	maxSpoolBytes = 192 << 20
	// A reply in its dispersal also takes its shards, which have up to 2.6 times its size.
	maxDispersingBytes, maxLateDispersingBytes = 48 << 20, 24 << 20
	// bytesPerOpenTally covers a narrative and declared facts of coveredClaimBytes.
	coveredClaimBytes = 4 << 10
	// bytesPerStreamedTally replaces bytesPerOpenTally if the replies are streams, whose buffers last as long as their calls.
	bytesPerStreamedTally = 88 << 10
	// garbageFactor leaves the collector as much space as the rest of a claim takes.
	garbageFactor = 2
)

// setMemoryBounds divides the runtime's memory limit. The caller holds v.mutex.
func (v *Voter) setMemoryBounds(isStreaming bool) {
	tallyBytes := int64(bytesPerOpenTally)
	if isStreaming {
		tallyBytes = bytesPerStreamedTally
	}
	v.maxOpenCount = int(min(v.memoryLimitBytes/tallyBytes, math.MaxInt32))
	v.queue.maxCallBytes = v.maxOpenCount * bytesPerOpenTally
}

// computeExcessBytes returns what attempt needs beyond bytesPerOpenTally. attempt may be nil.
func computeExcessBytes(attempt *Attempt) int {
	if attempt == nil || attempt.Claim == nil {
		return 0
	}
	return garbageFactor * max(0, len(attempt.Claim.Narrative)+len(attempt.Claim.DeclaredFacts)-coveredClaimBytes)
}

// computeCallBytes returns the part of the memory limit that a call of t reserves.
func (t *task) computeCallBytes() int { return bytesPerOpenTally + computeExcessBytes(t.attempt) }

// largeClaims tracks the open tallies that exceed bytesPerOpenTally. The ledger or the Queue holds their claims.
type largeClaims struct {
	claims       []largeClaim
	excessBytes  int
	nextScanTime time.Duration
}

type largeClaim struct {
	subject     claim.Digest
	excessBytes int
}

func (l *largeClaims) addAttempt(attempt *Attempt) {
	if excessBytes := computeExcessBytes(attempt); excessBytes > 0 {
		l.claims, l.excessBytes = append(l.claims, largeClaim{attempt.Subject, excessBytes}), l.excessBytes+excessBytes
	}
}

// countTallies returns the number of ordinary tallies that take as much memory as the open ones of state.
func (l *largeClaims) countTallies(now time.Duration, state LedgerReader) int {
	if now >= l.nextScanTime {
		l.nextScanTime, l.excessBytes = now+refreshInterval, 0
		l.claims = slices.DeleteFunc(l.claims, func(large largeClaim) bool { return !state.IsOpen(large.subject) })
		for _, large := range l.claims {
			l.excessBytes += large.excessBytes
		}
	}
	return state.GetOpenCount() + l.excessBytes/bytesPerOpenTally
}

// spooledReply is a model's raw text, which stays in the spool until its dispersal starts. It is safe for concurrent use.
type spooledReply struct {
	byteCount int

	mutex sync.Mutex
	// buffer is nil once text has replaced it.
	buffer *spool.Buffer
	text   []byte
}

// newSpooledReply ends the reservation of buffer. The caller must call takeText or discardText.
func newSpooledReply(buffer *spool.Buffer, text []byte) *spooledReply {
	buffer.Store(text)
	return &spooledReply{byteCount: len(text), buffer: buffer}
}

// readText fails after discardText, unless takeText has preceded that.
func (r *spooledReply) readText() ([]byte, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.buffer == nil {
		return r.text, nil
	}
	return r.buffer.Peek(nil)
}

// takeText is readText, after which the text is outside the spool.
func (r *spooledReply) takeText() ([]byte, error) {
	text, err := r.readText()
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.closeBuffer()
		r.buffer, r.text = nil, text
	}
	return text, err
}

func (r *spooledReply) discardText() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.closeBuffer()
}

func (r *spooledReply) closeBuffer() {
	if r.buffer != nil {
		_ = r.buffer.Close() // It never fails.
	}
}

// dispersalWindows bounds the replies in their dispersal. Late ones have their own window, so they delay no other.
type dispersalWindows struct{ live, late *semaphore.Weighted }

func newDispersalWindows() dispersalWindows {
	return dispersalWindows{live: semaphore.NewWeighted(maxDispersingBytes), late: semaphore.NewWeighted(maxLateDispersingBytes)}
}

// acquireBytes returns nil if ctx ends first.
func (w dispersalWindows) acquireBytes(ctx context.Context, isLate bool, byteCount int) (releaseBytes func()) {
	window := w.live
	if isLate {
		window = w.late
	}
	if window.Acquire(ctx, int64(byteCount)) != nil {
		return nil
	}
	return func() { window.Release(int64(byteCount)) }
}
