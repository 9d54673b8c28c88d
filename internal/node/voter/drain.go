package voter

import (
	"context"
	"time"

	"github.com/lorvane/quorate/internal/concurrency/delay"
)

const (
	// maxDrainDuration leaves a margin to the 90 s after which systemd kills a service.
	maxDrainDuration = time.Minute
	// maxVoteDrainDuration bounds the wait for the last votes, because the other nodes may be stopping too.
	maxVoteDrainDuration = 2 * time.Second
	drainPollInterval    = 50 * time.Millisecond
)

// isHanging reports whether the fixed claim is timing out. Any other outage may spare the open calls.
func (q *Queue) isHanging() bool { return q.breaker.timeoutCount > 0 }

// hasAwaitedCall reports whether a call for a ballot is open and can still be expected to answer.
func (q *Queue) hasAwaitedCall(now time.Duration) bool {
	if q.isHanging() {
		return false
	}
	for _, open := range q.calls {
		if open.attempt != nil && now-open.permit.startTime <= q.computeOverdueAge() {
			return true
		}
	}
	return false
}

// Drain waits until the open calls have ended and their votes are executed, so that a restart replaces no first answer.
// From its start, every call and vote that has not ended so is saved for the next process. It must precede Close,
// and returns early if ctx ends.
func (v *Voter) Drain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxDrainDuration)
	defer cancel()
	var (
		isBusy       bool
		lastCallTime time.Duration
	)
	pollState := func(now time.Duration) {
		if isBusy = v.queue.hasAwaitedCall(now); isBusy || !v.queue.isDraining {
			v.queue.isDraining, lastCallTime = true, now
		}
		isBusy = isBusy || len(v.votes)+len(v.lateVotes)+len(v.deferredVotes) > 0 && now-lastCallTime < maxVoteDrainDuration
	}
	for v.updateQueue(pollState); isBusy && delay.Sleep(ctx, drainPollInterval); {
		v.updateQueue(pollState)
	}
}
