package submission

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/cluster"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
)

// Limits bounds the submissions to one committee. The fields are as in client.Options.
type Limits struct{ MaxUnadmittedCount, MaxUnadmittedBytes, MaxInFlightCount int }

// claimFetcher returns the verified claim of the decision at recordIndex.
type claimFetcher func(ctx context.Context, recordIndex uint64) (*claim.Claim, error)

// nodeLoad is what this client has outstanding at one node.
type nodeLoad struct {
	// unprovenCount counts the claims that the node has admitted or keeps waiting, and so has left out of its
	// headroom, while their admission still lacks a quorum.
	unprovenCount atomic.Int64
	// entryBytes is the size of the unresolved deliveries that were last sent to the node.
	entryBytes atomic.Int64
}

// Submitter owns a committee's submissions from Enqueue until their admission or refusal.
type Submitter struct {
	committee  *quorumclient.Committee
	limits     Limits
	fetchClaim claimFetcher
	wake       chan struct{}
	// nodeLoads is indexed by replica.
	nodeLoads      [cluster.MaxReplicaCount]nodeLoad
	refusalQueries *semaphore.Weighted

	mutex     sync.Mutex
	histories map[string]*history
	// scheduled holds the histories that can start a run.
	scheduled       []*history
	batches         map[uint64]*batch
	lastBatchNumber uint64
	// Each priority has the limits to itself.
	unadmittedLive, unadmittedBulk queueSize
	bulk                           bulkQueue
	// abandoned holds the batches that have abandonedBytes.
	abandoned map[uint64]*batch
	// admissionLatency is a moving average of the time in which a delivery is ordered.
	admissionLatency time.Duration
	window           sendWindow
	// lastAdmissionTime is when a delivery was last resolved, and lastProbeTime when one was last
	// resent in a stall. newestAdmittedSendTime is the latest time at which a resolved one was sent.
	lastAdmissionTime, lastProbeTime, newestAdmittedSendTime time.Time
}

type queueSize struct{ submissionCount, byteCount int }

func (b *Submitter) getUnadmitted(s *submission) *queueSize {
	if s.isBulk {
		return &b.unadmittedBulk
	}
	return &b.unadmittedLive
}

// NewSubmitter returns a submitter that needs a goroutine for DispatchSubmissions, and every receipt passed to CountReceipt.
func NewSubmitter(committee *quorumclient.Committee, limits Limits, fetchClaim claimFetcher) *Submitter {
	return &Submitter{
		committee:      committee,
		limits:         limits,
		fetchClaim:     fetchClaim,
		refusalQueries: semaphore.NewWeighted(maxRefusalQueryCount),
		wake:           make(chan struct{}, 1),
		histories:      map[string]*history{},
		batches:        map[uint64]*batch{},
		abandoned:      map[uint64]*batch{},
	}
}

// enqueueSubmissions gives submissions consecutive positions in their history, and makes each depend on the one
// before it. It returns how many it has queued, and the error of the next one.
func (b *Submitter) enqueueSubmissions(submissions ...*submission) (queuedCount int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if cause := context.Cause(b.committee.Runtime.Lifetime); cause != nil {
		return 0, quorumclient.NewUnavailableError(cause)
	}
	for index, s := range submissions {
		if err := b.checkCapacityLocked(s); err != nil {
			return index, err
		}
		if s.hasDependency = index > 0; s.hasDependency {
			submissions[index-1].dependent = s
		}
		b.enqueueLocked(s)
	}
	return len(submissions), nil
}

func (b *Submitter) enqueueLocked(s *submission) {
	originalID := claim.GetOriginalID(s.key.claimID)
	h := b.histories[originalID]
	if h == nil {
		h = &history{originalID: originalID}
		b.histories[originalID] = h
	}
	h.appendSubmission(s)
	unadmitted := b.getUnadmitted(s)
	unadmitted.submissionCount++
	unadmitted.byteCount += s.getByteCount()
	if s.isBulk {
		b.startBulkTimerLocked(s)
	}
	s.stopWatchingContext = context.AfterFunc(s.ctx, func() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.interruptLocked(s, b.committee.ExplainFailure(quorumclient.GetContextError(s.ctx)))
	})
	if s.isPrepared {
		b.scheduleLocked(h)
	} else {
		go b.prepareSubmission(s)
	}
}

func (b *Submitter) checkCapacityLocked(s *submission) error {
	waiterCount, isInFlight := b.committee.Follower.InspectWaiters(s.digest)
	// A repeat needs no capacity, so it does not wait behind the claims that do.
	s.isBulk = s.isBulk && !isInFlight
	unadmitted := b.getUnadmitted(s)
	isFull := unadmitted.submissionCount >= b.limits.MaxUnadmittedCount || unadmitted.byteCount+s.getByteCount() > b.limits.MaxUnadmittedBytes
	switch {
	case isInFlight && isFull:
		// ErrOverloaded would tell the caller that the claim is not admitted.
		return quorumclient.NewUnavailableError(errors.New("the submission queue is full, and an earlier submission of this claim is in flight"))
	case s.resolution != nil && isFull:
		return quorumclient.NewUnavailableError(errors.New("the submission queue is full, and an earlier call may have recorded this resolution"))
	case isInFlight, s.resolution != nil:
		// A duplicate or a resolution causes no model calls, so the load of the nodes is no reason to refuse it.
		return nil
	case isFull || waiterCount+unadmitted.submissionCount >= b.limits.MaxInFlightCount,
		s.isBulk && waiterCount >= (b.limits.MaxInFlightCount+1)/2,
		!s.isBulk && b.IsOverloaded(unadmitted.submissionCount):
		return ErrOverloaded
	}
	return nil
}

// IsOverloaded reports whether f+1 nodes, and so an honest one, have no headroom beyond the unadmittedCount claims
// that this client has already accepted.
func (b *Submitter) IsOverloaded(unadmittedCount int) bool {
	return b.committee.HoldsForWeakQuorum(func(n *quorumclient.Node) bool {
		headroom, isReported := n.GetHeadroom()
		return isReported && headroom <= max(0, int64(unadmittedCount)-b.nodeLoads[n.Index].unprovenCount.Load())
	})
}

// IsIdle reports whether the submitter holds no state of any submission.
func (b *Submitter) IsIdle() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return len(b.histories)+len(b.batches) == 0 && b.unadmittedLive == queueSize{} && b.unadmittedBulk == queueSize{}
}

func (b *Submitter) finishPreparation(s *submission, hint historyHint, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if s.isFinished {
		return
	}
	if err != nil {
		b.interruptLocked(s, err)
		return
	}
	s.isPrepared, s.isAttemptTaken = true, hint.isAttemptTaken
	if h := s.history; !h.isHeadFromReceipt && len(hint.head) > 0 {
		h.head = hint.head
	}
	b.scheduleLocked(s.history)
}

// scheduleLocked has the dispatcher examine h, unless a run of h is in flight.
func (b *Submitter) scheduleLocked(h *history) {
	if !h.isScheduled && h.unresolvedCount == 0 {
		h.isScheduled, h.scheduleTime = true, time.Now()
		b.scheduled = append(b.scheduled, h)
		wakeup.Send(b.wake)
	}
}

// finishLocked releases the capacity of s, whose answer is now fixed. The caller resolves
// s.pending.
func (b *Submitter) finishLocked(s *submission, isAdmitted bool) {
	s.isFinished, s.hasFailed = true, !isAdmitted
	if s.hasFailed {
		defer b.failDependentsLocked(s)
	}
	s.stopWatchingContext()
	if s.bulkTimer != nil {
		s.bulkTimer.Stop()
	}
	unadmitted := b.getUnadmitted(s)
	unadmitted.submissionCount--
	unadmitted.byteCount -= s.getByteCount()
	if !isAdmitted && s.pending.waiter != nil {
		b.committee.Follower.ReleaseWaiter(s.pending.waiter)
	}
	if s.link != nil {
		b.resolveLinkLocked(s.link)
	}
	b.scheduleLocked(s.history)
}

// failDependentsLocked also reaches the submissions behind a dependent that has finished as a duplicate.
func (b *Submitter) failDependentsLocked(s *submission) {
	for next := s.dependent; next != nil && !next.hasFailed; next = next.dependent {
		b.failLocked(next, errDependencyFailed)
		next.hasFailed = true
	}
}

// failLocked requires an err that is true of every signed copy of s. Otherwise use interruptLocked.
func (b *Submitter) failLocked(s *submission, err error) {
	if s.isFinished {
		return
	}
	b.finishLocked(s, false)
	if errors.Is(err, ErrOverloaded) && !s.wasSigned && s.resolution == nil {
		go b.resolveOverload(s)
	} else {
		s.pending.resolveAdmission(err)
	}
}

// interruptLocked ends s for a cause that does not keep a signed copy from being admitted.
func (b *Submitter) interruptLocked(s *submission, cause error) {
	if s.wasSigned {
		cause = quorumclient.NewUnknownOutcomeError(cause)
	}
	if s.link != nil && !s.link.isOrdered {
		b.abandonLinkLocked(s.link)
	}
	b.failLocked(s, cause)
}

// resolveLinkLocked stops counting receipts for l. An unfinished submission joins the next run.
func (b *Submitter) resolveLinkLocked(l *link) {
	if l.isResolved {
		return
	}
	l.isResolved = true
	if l.options.IsBulk {
		b.bulk.sentCount--
	}
	for index := range l.tally.accepted.All() {
		b.nodeLoads[index].unprovenCount.Add(-1)
	}
	b.markOrderedLocked(l)
	if l.batch.unresolvedCount--; l.batch.unresolvedCount == 0 {
		delete(b.batches, l.batch.number)
		wakeup.Send(l.batch.delivery.wake)
	}
	h := l.submission.history
	if h.unresolvedCount--; h.unresolvedCount == 0 {
		h.endRun()
		b.scheduleLocked(h)
	}
}

// DispatchSubmissions starts the runs of the scheduled histories until the client closes.
func (b *Submitter) DispatchSubmissions() {
	runtime := b.committee.Runtime
	defer b.failAll()
	for {
		select {
		case <-b.wake:
		case <-runtime.Lifetime.Done():
			return
		}
		// Receipts go only to sessions that are registered when a batch executes. Without a quorum,
		// the pass still discards the submissions whose callers have left.
		canSend := b.committee.HasResponsiveQuorum()
		for _, d := range b.buildDeliveries(canSend) {
			runtime.Workers.Go(func() { b.deliverBatch(d) })
		}
		interval := b.getDispatchInterval()
		if !canSend {
			interval = quorumclient.PollInterval
		}
		if runtime.SleepUnlessClosed(runtime.Lifetime, interval) != nil {
			return
		}
	}
}

func (b *Submitter) getDispatchInterval() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return min(max(b.admissionLatency/8, minDispatchInterval), maxDispatchInterval)
}

func (b *Submitter) buildDeliveries(canSend bool) []*delivery {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var deliveries []*delivery
	scheduled := b.scheduled
	b.scheduled = nil
	now := time.Now()
	for _, h := range scheduled {
		h.isScheduled = false
		h.removeFinished()
		if len(h.queue) == 0 {
			delete(b.histories, h.originalID)
			continue
		}
		if h.isBulk() {
			b.bulk.addHistory(h)
			continue
		}
		if !canSend {
			b.scheduleLocked(h)
			continue
		}
		if b.window.isFull(now) {
			b.deferHistoryLocked(h, now)
			continue
		}
		deliveries = b.startRunLocked(deliveries, h, liveRunLimits)
	}
	return append(deliveries, b.buildBulkDeliveriesLocked(canSend, now)...)
}

// startRunLocked adds the next run of h to one of deliveries, or to a new one.
func (b *Submitter) startRunLocked(deliveries []*delivery, h *history, limits runLimits) []*delivery {
	b.renewAuthorizationsLocked(h)
	if h.startRun(limits); len(h.run) == 0 {
		return deliveries
	}
	// A withdrawn run shares no delivery with other runs, because the next repeat of an erased claim would withdraw it again.
	wasWithdrawn := h.run[0].submission.wasWithdrawn
	// A run stays in one delivery, so that one node orders all of it.
	index := slices.IndexFunc(deliveries, func(d *delivery) bool { return d.hasWithdrawnRuns == wasWithdrawn && d.byteCount < DeliveryBytes })
	if index < 0 {
		index, deliveries = len(deliveries), append(deliveries, &delivery{hasWithdrawnRuns: wasWithdrawn, wake: make(chan struct{}, 1)})
	}
	for _, l := range h.run {
		if pending := l.submission.pending; pending.waiter == nil && l.submission.resolution == nil {
			pending.waiter = b.committee.Follower.AddWaiter(l.submission.digest)
		}
		b.addToDeliveryLocked(deliveries[index], l)
	}
	return deliveries
}

// deferHistoryLocked keeps h scheduled while the send window is full. After the queue timeout it refuses the
// submissions of h, unless the first may be admitted already or is a resolution.
func (b *Submitter) deferHistoryLocked(h *history, now time.Time) {
	h.isScheduled = true
	b.scheduled = append(b.scheduled, h)
	wakeup.Send(b.wake)
	s := h.queue[0]
	if now.Sub(h.scheduleTime) < b.window.getQueueTimeout(now, b.unadmittedLive.submissionCount) || !s.isPrepared || s.wasSigned || s.isAttemptTaken || s.resolution != nil {
		return
	}
	if _, isInFlight := b.committee.Follower.InspectWaiters(s.digest); !isInFlight {
		b.window.lastRefusalTime = now
		b.rejectSubmissionLocked(s)
	}
}

func (b *Submitter) failAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	err := quorumclient.NewUnavailableError(context.Cause(b.committee.Runtime.Lifetime))
	for _, h := range b.histories {
		for _, s := range h.queue {
			b.failLocked(s, err)
		}
	}
}
