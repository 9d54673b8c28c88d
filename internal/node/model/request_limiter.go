package model

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// preemptionDelay is the default answer window. While another answer may depend on a context probe, a call
// preempts it only after that time. A timely reply after that wait still precedes the default expiry.
const preemptionDelay = 8500 * time.Millisecond

// errPreempted is the cause of a context probe's cancellation if another request needs its slot.
var errPreempted = errors.New("context probe was preempted")

type requestKind int

const (
	callRequest requestKind = iota
	outageProbeRequest
	fillerRequest
	splitRequest
	requestKindCount
)

// probeSlot is the slot of a context probe in flight.
type probeSlot struct {
	kind   requestKind
	cancel context.CancelCauseFunc
	// isOverdue is true after preemptionDelay, or from the start if the probe has been preempted before.
	isOverdue bool
}

// requestLimiter keeps probes from raising the requests in flight above the limit on calls. The voter applies that limit to
// the calls, including those that await context probes, so each of these leaves a slot that no call preempts. Its zero value is ready.
type requestLimiter struct {
	mutex sync.Mutex
	// limit is that of the latest call.
	limit                 int
	callCount, probeCount int
	waitingCounts         [requestKindCount]int
	// preemptibleSlots is in the order of acquisition. preemptedCount further probes have yet to release their slots.
	preemptibleSlots []*probeSlot
	preemptedCount   int
	// splitPriorityCount is the number of calls whose split probes replace a failed or overdue filler probe.
	splitPriorityCount int
	// checkCount is the number of calls whose answers may depend on a context probe.
	checkCount int
	// changed is closed at the next change of a count. It is nil while no request waits.
	changed chan struct{}
}

// waitUntil requires l.mutex, and releases it while it waits.
func (l *requestLimiter) waitUntil(ctx context.Context, condition func() bool) error {
	for ctx.Err() == nil && !condition() {
		if l.changed == nil {
			l.changed = make(chan struct{})
		}
		changed := l.changed
		l.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		l.mutex.Lock()
	}
	return ctx.Err()
}

// addToCount requires l.mutex.
func (l *requestLimiter) addToCount(count *int, delta int) {
	*count += delta
	l.notifyWaiters()
}

// notifyWaiters requires l.mutex.
func (l *requestLimiter) notifyWaiters() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

// getFreeSlotCount requires l.mutex.
func (l *requestLimiter) getFreeSlotCount() int { return l.limit - l.callCount - l.probeCount }

// preemptProbes cancels the newest probes that satisfy isEligible until slotCount slots are free or about to be. It requires l.mutex.
func (l *requestLimiter) preemptProbes(slotCount int, isEligible func(*probeSlot) bool) {
	for index := len(l.preemptibleSlots) - 1; index >= 0 && l.getFreeSlotCount()+l.preemptedCount < slotCount; index-- {
		if slot := l.preemptibleSlots[index]; isEligible(slot) {
			slot.cancel(errPreempted)
			l.preemptibleSlots = slices.Delete(l.preemptibleSlots, index, index+1)
			l.preemptedCount++
		}
	}
}

// acquireCallSlot counts an outage probe as a probe, because the voter gives it no slot. Only an idle node's
// probe waits, since requests that hang may hold every slot. releaseSlot is idempotent.
func (l *requestLimiter) acquireCallSlot(ctx context.Context, limit int, isOutageProbe, isIdle bool) (releaseSlot func(), err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.limit = limit
	kind, count := callRequest, &l.callCount
	if isOutageProbe {
		kind, count = outageProbeRequest, &l.probeCount
	}
	l.waitingCounts[kind]++
	defer l.addToCount(&l.waitingCounts[kind], -1)
	if err := l.waitUntil(ctx, func() bool {
		if !isOutageProbe {
			l.preemptProbes(l.waitingCounts[callRequest], func(slot *probeSlot) bool { return slot.isOverdue || l.checkCount == 0 })
		}
		return isOutageProbe && !isIdle || l.probeCount == 0 || l.getFreeSlotCount() > 0
	}); err != nil {
		return nil, err
	}
	*count++
	return sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.addToCount(count, -1)
	}), nil
}

// acquireProbeSlot yields to the waiting calls. A split probe also yields to the waiting filler probes, unless
// prioritizeSplitProbes has reversed that order. slot.cancel must end the request.
func (l *requestLimiter) acquireProbeSlot(ctx context.Context, slot *probeSlot) (releaseSlot func(), err error) {
	kind := slot.kind
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waitingCounts[kind]++
	defer l.addToCount(&l.waitingCounts[kind], -1)
	if err := l.waitUntil(ctx, func() bool {
		reservedCount, preferredKind := l.waitingCounts[callRequest], fillerRequest
		if l.splitPriorityCount > 0 {
			preferredKind = splitRequest
		}
		if kind != preferredKind {
			reservedCount += l.waitingCounts[preferredKind]
		} else if kind == splitRequest {
			l.preemptProbes(reservedCount+l.waitingCounts[splitRequest], func(slot *probeSlot) bool { return slot.kind == fillerRequest })
		}
		return l.getFreeSlotCount() > reservedCount
	}); err != nil {
		return nil, err
	}
	timer := time.AfterFunc(preemptionDelay, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		slot.isOverdue = true
		l.notifyWaiters()
	})
	l.preemptibleSlots = append(l.preemptibleSlots, slot)
	l.probeCount++
	return func() {
		timer.Stop()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if index := slices.Index(l.preemptibleSlots, slot); index >= 0 {
			l.preemptibleSlots = slices.Delete(l.preemptibleSlots, index, index+1)
		} else {
			l.preemptedCount--
		}
		l.addToCount(&l.probeCount, -1)
	}, nil
}

// prioritizeSplitProbes lets split probes preempt filler probes until restorePriority is called.
func (l *requestLimiter) prioritizeSplitProbes() (restorePriority func()) {
	return l.incrementCount(&l.splitPriorityCount)
}

// registerCheck protects context probes for preemptionDelay, until unregisterCheck is called.
func (l *requestLimiter) registerCheck() (unregisterCheck func()) {
	return l.incrementCount(&l.checkCount)
}

func (l *requestLimiter) incrementCount(count *int) (decrementCount func()) {
	addDelta := func(delta int) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.addToCount(count, delta)
	}
	addDelta(1)
	return func() { addDelta(-1) }
}

func (l *requestLimiter) hasFreeSlot() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getFreeSlotCount() > l.waitingCounts[callRequest]
}
