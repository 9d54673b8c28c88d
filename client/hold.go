package client

import (
	"math"
	"slices"
	"time"
)

// The dispatcher holds the claims beyond what the models have been shown to serve. The first replies to
// a burst either raise that number, or else the held claims are refused before they are signed.
const (
	holdTimeout = 3 * time.Second
	// Admission is stalled while a batch has been unresolved for admissionStallTimeout.
	admissionStallTimeout = time.Second
)

// getSendBudgetLocked returns the number of further claims that at most f nodes lack the proven
// headroom for. It also records a stall, in which a hold says nothing about the models.
func (b *submitter) getSendBudgetLocked(canSend bool) int {
	now, sentCount, isStalled := time.Now(), 0, !canSend
	for _, sent := range b.batches {
		sentCount += sent.unresolvedCount
		isStalled = isStalled || now.Sub(sent.creationTime) > admissionStallTimeout
	}
	if isStalled {
		b.lastStallTime = now
	}
	budgets := make([]int, len(b.committee.nodes))
	for index, n := range b.committee.nodes {
		budgets[index] = math.MaxInt
		if headroom := n.provenHeadroom.Load(); headroom != nil && n.isResponsive() {
			budgets[index] = int(min(*headroom, math.MaxInt32)) - max(0, sentCount-int(n.unprovenCount.Load()))
		}
	}
	slices.Sort(budgets)
	return budgets[b.committee.witnessCount-1]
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
