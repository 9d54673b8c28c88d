package voter

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/node/model"
)

const (
	// MaxPrefetchCount covers the 2,000 claims in flight at peak load.
	MaxPrefetchCount = 2048
	// prefetchTimeout is how long a client holds a claim before it refuses it.
	prefetchTimeout = 3 * time.Second
)

// prefetch is a call for a claim that a client holds until the admission limit rises. The ballot on
// that claim adopts the call, so the hold adds nothing to the claim's wait.
type prefetch struct {
	call      model.Call
	startTime time.Duration
	cancel    context.CancelFunc
	// done is closed once reply and err are set.
	done  chan struct{}
	reply model.Reply
	err   error
}

// Prefetch starts call before the admission of its claim. It returns false if no further call can start,
// because the endpoint has shown a limit, or because the budget of extra calls has not yet repaid earlier
// prefetches that no ballot adopted.
func (e *ModelEvaluator) Prefetch(call model.Call) bool {
	e.lockState()
	defer e.mutex.Unlock()
	isEndpointLimited := e.limiter.learnedLimit != 0 || e.limiter.isQueuing(e.now) || e.throughput.isOverestimated || !e.limiter.hasSpareSlot()
	if e.prefetches == nil || len(e.prefetches) >= MaxPrefetchCount || isEndpointLimited || e.outage.isConfirmed() || e.hedging.prefetchDebt >= baseBudget {
		return false
	}
	if e.prefetches[call.Claim.ID] != nil {
		return true
	}
	ctx, cancel := context.WithCancel(context.Background())
	started := &prefetch{call: call, startTime: e.now, cancel: cancel, done: make(chan struct{})}
	e.prefetches[call.Claim.ID] = started
	e.limiter.takeSlot(e.now)
	e.workers.Go(func() {
		defer close(started.done)
		defer cancel()
		started.reply, started.err = e.callInSlot(ctx, prefetchCall, call)
	})
	return true
}

// adoptPrefetch returns the prefetch that has the claim and the policy of attempt, or nil. It requires e.mutex.
func (e *ModelEvaluator) adoptPrefetch(attempt *Attempt) *prefetch {
	found := e.prefetches[attempt.Claim.ID]
	if found == nil || *found.call.Claim != *attempt.Claim || found.call.Policy.GetDigest() != attempt.Policy.GetDigest() {
		return nil
	}
	delete(e.prefetches, attempt.Claim.ID)
	return found
}

// cancelPrefetches ends those of at least minAge, and adds them to the debt. It requires e.mutex.
func (e *ModelEvaluator) cancelPrefetches(minAge time.Duration) {
	for claimID, unadopted := range e.prefetches {
		if e.now-unadopted.startTime >= minAge {
			unadopted.cancel()
			delete(e.prefetches, claimID)
			e.hedging.prefetchDebt++
		}
	}
}

// waitForReply cancels the call when ctx ends.
func (p *prefetch) waitForReply(ctx context.Context) (model.Reply, error) {
	defer context.AfterFunc(ctx, p.cancel)()
	<-p.done
	return p.reply, p.err
}
