package client

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// The dispatcher holds the claims beyond what the models and the ordering have been shown to serve. The
// first replies to a burst either raise that number, or else the held claims are refused before they are signed.
const (
	holdTimeout = 3 * time.Second
	// Admission is stalled while a batch has been unresolved for admissionStallTimeout.
	admissionStallTimeout = time.Second
	// An admission that takes longer than maxAdmissionLatency limits the claims in transit for sendWindowLifetime.
	maxAdmissionLatency = 2 * time.Second
	sendWindowLifetime  = 10 * time.Second
	minSendWindow       = 64
	// So does the first part of a burst if it queues for over maxBurstDelay at less than minBurstRate claims
	// a second. Its votes need several times the bandwidth of its admission.
	maxBurstDelay = 400 * time.Millisecond
	minBurstRate  = 1000
	// Slow admission alone refuses no backlog of up to smallBacklogCount claims, which even 10 Mbit/s carry in time.
	smallBacklogCount = 384
)

// sendWindow limits the claims that are sent but not admitted. No node counts them in its headroom, and
// they cannot be refused any more, so a slow link would otherwise queue them without a bound.
type sendWindow struct {
	admittedCount int
	// size applies until endTime.
	size    int
	endTime time.Time
}

// resizeWindow takes a resolved delivery. A slow one sets the size by Little's law, and prompt ones
// double it in each round trip.
func (b *submitter) resizeWindow(d *delivery, latency time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	w := &b.window
	admittedCount, delay := float64(w.admittedCount-d.startAdmittedCount), latency-d.usualLatency
	limitSize := func(size float64) {
		w.size, w.endTime = max(minSendWindow, int(size)), time.Now().Add(sendWindowLifetime)
	}
	switch {
	case latency > sendWindowLifetime && time.Now().After(w.endTime):
		// A delay this long with no slow delivery before it is an outage, which says nothing about the capacity.
	case latency > maxAdmissionLatency:
		limitSize(admittedCount * maxAdmissionLatency.Seconds() / latency.Seconds())
	case b.unadmittedCount > smallBacklogCount && d.usualLatency > 0 && delay > maxBurstDelay && admittedCount < minBurstRate*delay.Seconds():
		limitSize(admittedCount * maxBurstDelay.Seconds() / delay.Seconds())
	default:
		w.size += d.claimCount
	}
}

// getSendBudgetLocked returns the number of further claims that fit the send window, and that a quorum
// of voting nodes has the proven headroom for. It also records a stall, in which a hold says nothing about the
// capacity. Admission that was slow just before is overloaded, and not stalled.
func (b *submitter) getSendBudgetLocked(canSend bool) int {
	now, sentCount, isStalled := time.Now(), 0, !canSend
	hasWindow := now.Before(b.window.endTime)
	isOverloaded := hasWindow && b.unadmittedCount > smallBacklogCount
	for _, sent := range b.batches {
		sentCount += sent.unresolvedCount
		isStalled = isStalled || !isOverloaded && now.Sub(sent.creationTime) > admissionStallTimeout
	}
	if isStalled {
		b.lastStallTime = now
	}
	var budgets []int
	for _, n := range b.committee.nodes {
		if report := n.getReport(); report != nil && !report.ModelUnavailable {
			headroom := *cmp.Or(n.provenHeadroom.Load(), new(uint32(math.MaxInt32)))
			budgets = append(budgets, int(min(headroom, math.MaxInt32))-max(0, sentCount-int(n.unprovenCount.Load())))
		}
	}
	// While f nodes are down, every decision waits for the slowest of the others.
	budget := math.MaxInt
	if slices.Sort(budgets); len(budgets) > 0 {
		budget = budgets[max(0, len(budgets)-b.committee.quorum)]
	}
	if hasWindow {
		return min(budget, b.window.size-sentCount)
	}
	return budget
}

// isNewClaim reports whether s would cause model calls, and no submission of its content is signed.
func (b *submitter) isNewClaim(s *submission) bool {
	_, isInFlight := b.committee.follower.inspectWaiters(s.digest)
	return !isInFlight && s.resolution == nil && !s.isAttemptTaken
}

// holdSubmissionsLocked takes the end of a history's queue, whose first member exceeds the send budget.
// After holdTimeout it refuses them together, so that a later one cannot overtake a refused one.
func (b *submitter) holdSubmissionsLocked(held []*submission) {
	first := held[0]
	if first.holdTime.IsZero() {
		first.holdTime = time.Now()
		b.addAnnouncementLocked(first)
	}
	b.scheduleLocked(first.history)
	if min(time.Since(first.holdTime), time.Since(b.lastStallTime)) < holdTimeout {
		return
	}
	for _, s := range held {
		if b.isNewClaim(s) {
			b.failLocked(s, ErrOverloaded)
		}
	}
}
