package quorumclient

import (
	"context"
	"sync"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
)

// follower reads the certified log from one node at a time while any claim awaits its decision.
// One checkpoint verification and one range proof then serve every decision of a commit.
type follower struct {
	committee *Committee
	wake      chan struct{}

	mutex   sync.Mutex
	waiters map[claim.Digest]*Waiter
	// position is the next log index to read. It never passes a record that a waiter needs.
	position uint64
	// targetSize was known to be certified at targetTime. The source is late while position is
	// below it, which also exposes a source that keeps answering with too few records.
	targetSize uint64
	targetTime time.Time
	// cancelRead ends the running read.
	cancelRead context.CancelFunc
}

// Waiter is shared by the submissions of one claim digest.
type Waiter struct {
	digest         claim.Digest
	referenceCount int
	// admittedToken is the token of a submission whose admission a quorum has reported, or nil.
	admittedToken *string
	// decision is set before decided is closed, unless the log generation has changed.
	Decided  chan struct{}
	Decision *ProvenRecord
}

func newFollower(committee *Committee) *follower {
	return &follower{committee: committee, wake: make(chan struct{}, 1), waiters: map[claim.Digest]*Waiter{}, cancelRead: func() {}}
}

// AddWaiter returns a waiter that receives the decision on digest, provided that the decision is
// not yet certified.
func (f *follower) AddWaiter(digest claim.Digest) *Waiter {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.waiters) == 0 {
		f.position = max(f.position, f.committee.GetCertifiedSize())
		f.updateTargetLocked()
		wakeup.Send(f.wake)
	}
	w := f.waiters[digest]
	if w == nil {
		w = &Waiter{digest: digest, Decided: make(chan struct{})}
		f.waiters[digest] = w
	}
	w.referenceCount++
	return w
}

func (f *follower) ReleaseWaiter(w *Waiter) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if w.referenceCount--; w.referenceCount == 0 && f.waiters[w.digest] == w {
		delete(f.waiters, w.digest)
	}
}

// MarkAdmitted records that a quorum has reported the admission of the claim of w, submitted with token.
func (f *follower) MarkAdmitted(w *Waiter, token string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	w.admittedToken = &token
}

// FindAdmittedWaiter returns the waiter for digest if it is marked with token, and otherwise nil. It needs no release.
func (f *follower) FindAdmittedWaiter(digest claim.Digest, token string) *Waiter {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if w := f.waiters[digest]; w != nil && w.admittedToken != nil && *w.admittedToken == token {
		return w
	}
	return nil
}

// InspectWaiters returns the number of waiters, and whether one of them waits for digest.
func (f *follower) InspectWaiters(digest claim.Digest) (count int, found bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.waiters), f.waiters[digest] != nil
}

func (f *follower) DeliverRecords(records ...*ProvenRecord) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, proven := range records {
		if proven.Entry.Decision == nil || proven.generation != f.committee.GetGeneration() {
			continue
		}
		if w := f.waiters[proven.Entry.Decision.ClaimDigest]; w != nil {
			delete(f.waiters, w.digest)
			w.Decision = proven
			close(w.Decided)
		}
	}
}

func (f *follower) followLog() {
	for lifetime := f.committee.Runtime.Lifetime; lifetime.Err() == nil; {
		ctx, cancel := context.WithCancel(lifetime)
		f.mutex.Lock()
		position, isIdle := f.position, len(f.waiters) == 0
		f.cancelRead = cancel
		f.mutex.Unlock()
		if isIdle {
			select {
			case <-f.wake:
			case <-ctx.Done():
			}
		} else {
			f.readNextRecords(ctx, position)
		}
		cancel()
	}
}

// restartAt makes the follower read the log again from logSize, where a new generation begins.
func (f *follower) restartAt(logSize uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.position, f.targetSize = min(f.position, logSize), 0
	f.cancelRead()
}

// dropWaiters finishes every waiter without a decision.
func (f *follower) dropWaiters() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, w := range f.waiters {
		close(w.Decided)
	}
	clear(f.waiters)
}

// readNextRecords delivers at least the record at position, unless ctx ends.
func (f *follower) readNextRecords(ctx context.Context, position uint64) {
	type reply struct {
		source  *Node
		records []*ProvenRecord
		latency time.Duration
	}
	c := f.committee
	maxCount, readStart := c.LogPageLimit.getLimit(), time.Now()
	received, err := HedgedCall[reply]{
		Ranking: c.LogRanking,
		Call: func(ctx context.Context, n *Node) (reply, error) {
			start := time.Now()
			records, err := n.readLog(ctx, position, maxCount)
			return reply{n, records, time.Since(start)}, err
		},
		isOverdue: func() bool {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return f.measureLatenessLocked(position) > HedgeDelay
		},
	}.CallNodes(ctx, c)
	if err != nil {
		return
	}
	f.DeliverRecords(received.records...)
	end := position + uint64(len(received.records))

	f.mutex.Lock()
	defer f.mutex.Unlock()
	if ctx.Err() != nil {
		return
	}
	lateness := f.measureLatenessLocked(position)
	c.LogPageLimit.observeRead(len(received.records), min(lateness, time.Since(readStart)), nil)
	// A source answers for the lateness that preceded its call only if its reply is short.
	if end >= f.targetSize || len(received.records) >= min(maxCount, minFullReplyCount) {
		lateness = min(lateness, received.latency)
	}
	c.LogRanking.RecordLatency(received.source, lateness)
	f.position = max(f.position, end)
	f.updateTargetLocked()
}

// updateTarget must follow each change of a node's reported log size.
func (f *follower) updateTarget() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.updateTargetLocked()
}

func (f *follower) updateTargetLocked() {
	if f.position >= f.targetSize {
		f.targetSize, f.targetTime = f.committee.GetCertifiedSize(), time.Now()
	}
}

// measureLatenessLocked returns for how long the record at index has been known to be certified.
func (f *follower) measureLatenessLocked(index uint64) time.Duration {
	if index >= f.targetSize {
		return 0
	}
	return time.Since(f.targetTime)
}
