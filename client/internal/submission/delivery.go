package submission

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lorvane/quorate/client/internal/quorumclient"
	"github.com/lorvane/quorate/internal/concurrency/wakeup"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/internal/rpc"
)

const (
	// The dispatch interval bounds the rate of batches, each of which costs every node a signature
	// verification and a receipt. It is an eighth of the admission latency, within these bounds. A
	// submission after an idle interval leaves at once.
	minDispatchInterval = 4 * time.Millisecond
	maxDispatchInterval = 25 * time.Millisecond
	// MaxBatchBytes fits the ordering budget of an idle node, which refuses an item over 192 KiB.
	MaxBatchBytes = 96 << 10
	// DeliveryBytes is the size from which a delivery takes no further history, so that a burst uses several entry nodes.
	DeliveryBytes = 64 << 10
	// submissionOverheadBytes covers the predecessor and the framing of one submission.
	submissionOverheadBytes = 48
	// maxRunBytes is what one history can submit per consensus round trip.
	maxRunBytes = 2 << 20
	// The resend timeout is three times the usual admission latency, within these bounds.
	minResendTimeout = 400 * time.Millisecond
	maxResendTimeout = 2 * time.Second
	// resendTimePerByte adds the time in which half of a link of 10 Mbit/s carries a delivery to 12 peers.
	// A resend before that would only add to the load of the slow links.
	resendTimePerByte = 20 * time.Microsecond
	// After maxQueuedTimeouts without a stall a delivery is resent in any case, so that an entry node
	// cannot delay it by admitting older ones slowly.
	maxQueuedTimeouts = 4
	// WaitingResendTimeout exceeds the default wait timeout of the nodes. The resend replaces lost receipts.
	WaitingResendTimeout = 10 * time.Second
	// The delay after a refusal doubles up to maxBackOff.
	maxBackOff = 2 * time.Second
)

// delivery is a sequence of batches that one entry node at a time receives in order.
type delivery struct {
	batches                 []*batch
	byteCount               int
	sendCount, refusalCount int
	// hasWithdrawnRuns is set if every run begins with a submission that has wasWithdrawn. Otherwise none does.
	hasWithdrawnRuns bool
	// unorderedCount is the number of links that lack isOrdered.
	unorderedCount int
	// wake is signalled when a batch is resolved, and when unorderedCount reaches 0.
	wake chan struct{}
}

// batch is the unit of signing and of receipts.
type batch struct {
	number          uint64
	creationTime    time.Time
	delivery        *delivery
	links           []*link
	byteCount       int
	unresolvedCount int
	// abandonedBytes is what the submissions that ended before they were ordered still take of the send window.
	abandonedBytes int
	// executors holds the nodes that have sent a receipt since the last send.
	executors replicaset.Set
	// item is the signed batch. Only the goroutine of the delivery uses it.
	item *wire.Item
}

func (b *Submitter) addToDeliveryLocked(d *delivery, l *link) {
	size := l.submission.getBatchByteCount()
	if len(d.batches) == 0 || d.batches[len(d.batches)-1].byteCount+size > MaxBatchBytes {
		b.lastBatchNumber++
		started := &batch{number: b.lastBatchNumber, creationTime: time.Now(), delivery: d}
		b.batches[started.number] = started
		d.batches = append(d.batches, started)
	}
	l.batch = d.batches[len(d.batches)-1]
	l.batch.links = append(l.batch.links, l)
	l.batch.unresolvedCount++
	l.batch.byteCount += size
	d.byteCount += size
	d.unorderedCount++
	b.window.unorderedBytes += size
}

func (b *Submitter) signBatch(unsigned *batch) {
	key := b.committee.Runtime.Key
	message := &wire.SubmissionBatch{
		ClientKey:   signing.GetPublicKey(key),
		Session:     b.committee.Session,
		BatchNumber: unsigned.number,
		LogSize:     b.committee.GetCertifiedSize(),
		Submissions: make([]*wire.Submission, len(unsigned.links)),
	}
	acceptsOptions := b.committee.AcceptsSubmissionOptions()
	for position, l := range unsigned.links {
		s, options := l.submission, l.options
		options.IsBulk = options.IsBulk && acceptsOptions
		message.Submissions[position] = &wire.Submission{Claim: s.encoded, Predecessor: l.predecessor, TokenName: options.AppendToToken(l.token), Resolution: s.resolution}
	}
	message.Signature = signing.Sign(key, signing.DomainSubmission, b.committee.Origin, signing.HashSubmissionBatch(message))
	unsigned.item = &wire.Item{Kind: &wire.Item_Submissions{Submissions: message}}
}

// deliverBatch sends d to one entry node after another until all its submissions are resolved. The
// ledger answers a batch that is ordered twice with duplicate receipts.
func (b *Submitter) deliverBatch(d *delivery) {
	c := b.committee
	for _, unsigned := range d.batches {
		b.signBatch(unsigned)
	}
	start := time.Now()
	var tried replicaset.Set
	for c.Runtime.Lifetime.Err() == nil {
		unresolved, _ := b.inspectDelivery(d)
		if len(unresolved) == 0 {
			return
		}
		var entry *quorumclient.Node
		if b.authorizeBatches(unresolved) {
			entry = b.chooseEntryNode(d, tried)
		}
		if entry == nil {
			tried = 0
			_ = c.Runtime.SleepUnlessClosed(c.Runtime.Lifetime, 4*quorumclient.PollInterval)
			continue
		}
		tried.Add(entry.Index)
		sendTime := time.Now()
		isOrdered := b.sendAndWait(d, unresolved, entry)
		b.nodeLoads[entry.Index].entryBytes.Add(-int64(d.byteCount))
		if isOrdered {
			// A delivery that has ended only because its callers have left says nothing about the speed of ordering.
			if !b.hasAbandonedBatch(d) {
				b.recordAdmission(d, start, sendTime)
			}
			b.waitInAdmissionQueue(d)
			start, tried = time.Now(), 0
		}
	}
}

// waitInAdmissionQueue returns once d is resolved, or must be sent again.
func (b *Submitter) waitInAdmissionQueue(d *delivery) {
	// While ordering is slow, the receipts are late, and a resend would add to the load.
	b.mutex.Lock()
	timeout := time.After(WaitingResendTimeout + 10*b.admissionLatency)
	b.mutex.Unlock()
	ticker := time.NewTicker(maxResendTimeout / 4)
	defer ticker.Stop()
	for {
		if unresolved, _ := b.inspectDelivery(d); len(unresolved) == 0 {
			return
		}
		select {
		case <-d.wake:
		case <-b.committee.Runtime.Lifetime.Done():
			return
		case <-ticker.C:
			if b.hasOverdueReceipts(d) {
				b.forgetWaitingReceipts(d)
				return
			}
		case <-timeout:
			b.forgetWaitingReceipts(d)
			return
		}
	}
}

// hasOverdueReceipts reports whether a submission of d has left the admission queue, and no quorum has confirmed that within
// maxResendTimeout. A node sends that receipt only once, and only to a connected client, which a newly promoted voter lacks.
func (b *Submitter) hasOverdueReceipts(d *delivery) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.ContainsFunc(d.batches, func(sent *batch) bool {
		return slices.ContainsFunc(sent.links, func(l *link) bool {
			return !l.isResolved && !l.tally.admissionTime.IsZero() && time.Since(l.tally.admissionTime) >= maxResendTimeout
		})
	})
}

func (b *Submitter) forgetWaitingReceipts(d *delivery) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, sent := range d.batches {
		for _, l := range sent.links {
			if !l.isResolved {
				l.isOrdered, l.tally.waiting, l.tally.admissionTime = false, 0, time.Time{}
				d.unorderedCount++
				b.window.unorderedBytes += l.submission.getBatchByteCount()
			}
		}
	}
}

func (b *Submitter) markOrderedLocked(l *link) {
	if d := l.batch.delivery; !l.isOrdered {
		l.isOrdered = true
		b.window.unorderedBytes -= l.submission.getBatchByteCount()
		if d.unorderedCount--; d.unorderedCount == 0 {
			wakeup.Send(d.wake)
		}
	}
}

// computeBackOff returns the randomized delay after refusalCount earlier refusals.
func computeBackOff(initialDelay time.Duration, refusalCount int) time.Duration {
	backOff := min(initialDelay<<min(refusalCount, 16), maxBackOff)
	return backOff - rand.N(backOff/4)
}

// chooseEntryNode returns a node and adds d to its entryBytes, or returns nil if too few nodes respond.
// The best f+1 nodes share the load of proposing, and a resend goes to the best remaining one. An entry
// node uploads each byte to all its peers, so a burst is spread evenly over the best quorum.
func (b *Submitter) chooseEntryNode(d *delivery, tried replicaset.Set) *quorumclient.Node {
	c := b.committee
	choiceCount := 1
	if tried == 0 {
		choiceCount = c.GetVoters().WeakQuorumSize
	}
	entry := c.EntryRanking.ChooseNode(tried, choiceCount)
	if entry == nil || !entry.IsResponsive() || !c.HasResponsiveQuorum() {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.nodeLoads[entry.Index].entryBytes.Load() >= DeliveryBytes {
		entry = slices.MinFunc(append(c.EntryRanking.ListBestNodes(tried, c.GetVoters().Quorum), entry), func(first, second *quorumclient.Node) int {
			return cmp.Compare(b.nodeLoads[first.Index].entryBytes.Load(), b.nodeLoads[second.Index].entryBytes.Load())
		})
	}
	b.nodeLoads[entry.Index].entryBytes.Add(int64(d.byteCount))
	return entry
}

// sendAndWait gives batches to entry, updates its rank, and reports whether all submissions of d
// were resolved or in the admission queue within the resend timeout.
func (b *Submitter) sendAndWait(d *delivery, batches []*batch, entry *quorumclient.Node) bool {
	c := b.committee
	b.mutex.Lock()
	timeout := min(max(3*b.admissionLatency, minResendTimeout), maxResendTimeout) + time.Duration(min(d.byteCount, DeliveryBytes))*resendTimePerByte
	for _, sent := range batches {
		sent.executors = 0
	}
	b.mutex.Unlock()

	// A transfer outlives the resend timeout, because a slow link would otherwise never finish one.
	d.sendCount++
	start := time.Now()
	refused := make(chan struct{})
	// erasedLinks are of one batch, and are set before refused is closed.
	var erasedLinks []*link
	isStarted := entry.StartCall(quorumclient.CallTimeout, func(ctx context.Context) {
		for _, sent := range batches {
			response, err := entry.GetService().Submit(rpc.WithErasureCheck(ctx), sent.item)
			if indexes := response.GetErasedIndexes(); len(indexes) > 0 {
				erasedLinks = sent.selectLinks(indexes)
			} else if err == nil {
				continue
			}
			close(refused)
			return
		}
	})
	if !isStarted {
		close(refused)
	}
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for {
		select {
		case <-d.wake:
			b.mutex.Lock()
			unorderedCount := d.unorderedCount
			b.mutex.Unlock()
			if unorderedCount > 0 {
				continue
			}
			// After a resend, the admission may be the work of an earlier entry node.
			if _, isOrdered := b.inspectDelivery(d); isOrdered && d.sendCount == 1 {
				c.EntryRanking.RecordLatency(entry, time.Since(start))
			}
			return true
		case <-timer.C:
			if !b.tryReserveResend(start, timeout) {
				timer.Reset(timeout / 4)
				continue
			}
			// Once the batches are ordered, missing receipts are not the entry node's fault.
			if _, isOrdered := b.inspectDelivery(d); !isOrdered {
				c.EntryRanking.DemoteNode(entry)
			}
		case <-refused:
			if b.withdrawErasedSubmissions(erasedLinks) {
				return false
			}
			c.EntryRanking.DemoteNode(entry)
			_ = c.Runtime.SleepUnlessClosed(c.Runtime.Lifetime, computeBackOff(minDispatchInterval, d.refusalCount))
			d.refusalCount++
		case <-c.Runtime.Lifetime.Done():
		}
		return false
	}
}

// tryReserveResend reports whether an overdue delivery, last sent at sendTime, should be sent again. That
// requires the admission of one that was sent clearly later. If nothing at all is admitted, one
// delivery per timeout probes another node. Resending the others would only lengthen the queue.
func (b *Submitter) tryReserveResend(sendTime time.Time, timeout time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queuedTime := min(time.Since(sendTime), time.Since(b.lastProbeTime))
	if b.newestAdmittedSendTime.After(sendTime.Add(timeout/4)) || queuedTime >= maxQueuedTimeouts*timeout {
		return true
	}
	if min(time.Since(b.lastAdmissionTime), time.Since(b.lastProbeTime)) < timeout {
		return false
	}
	b.lastProbeTime = time.Now()
	return true
}

// inspectDelivery returns the unresolved batches of d, and whether f+1 nodes have executed each
// of its batches.
func (b *Submitter) inspectDelivery(d *delivery) (unresolved []*batch, isOrdered bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isOrdered = true
	for _, sent := range d.batches {
		if sent.unresolvedCount > 0 {
			unresolved = append(unresolved, sent)
		}
		isOrdered = isOrdered && b.committee.GetVoters().HasWeakQuorum(sent.executors)
	}
	return unresolved, isOrdered
}

func (b *Submitter) recordAdmission(d *delivery, firstSendTime, lastSendTime time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastAdmissionTime = time.Now()
	latency := b.lastAdmissionTime.Sub(firstSendTime)
	b.admissionLatency += (min(latency, maxResendTimeout) - b.admissionLatency) / 8
	b.window.recordDelivery(b.lastAdmissionTime, d.byteCount, latency)
	if lastSendTime.After(b.newestAdmittedSendTime) {
		b.newestAdmittedSendTime = lastSendTime
	}
}
