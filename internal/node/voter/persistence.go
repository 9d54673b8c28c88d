package voter

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// A denial is normally ordered within maxUnsavedDenialAge, so a healthy node saves none.
const maxUnsavedDenialAge = time.Second

// AddLostSubjects takes the subjects on which an earlier process may have lost a sample.
func (q *Queue) AddLostSubjects(subjects []claim.Digest) {
	for _, subject := range subjects {
		q.releases.lostSubjects[subject] = struct{}{}
	}
}

// ListLostSubjects returns the owed and the released ballots with a suspected or confirmed loss, in no order.
// It adds the overdue calls, because a restart would select against those slow samples.
func (q *Queue) ListLostSubjects(now time.Duration) []claim.Digest {
	subjects := slices.Collect(maps.Keys(q.releases.lostSubjects))
	for _, id := range q.listOverdueCalls(now) {
		subjects = append(subjects, q.calls[id].attempt.Subject)
	}
	for suspect := range q.losses.suspects {
		if q.losses.isSuspected(suspect) {
			subjects = append(subjects, suspect.attempt.Subject)
		}
	}
	return subjects
}

func (q *Queue) computeOverdueAge() time.Duration {
	return max(q.limiter.expiry/2, convertSeconds(2*q.limiter.window.latency.value))
}

// isOverdue reports whether a call is old, and much later ones have passed it. A node that drains makes no much later call.
func (q *Queue) isOverdue(now time.Duration, open *task) bool {
	passingDelay := q.losses.lastAnswerStart - open.permit.startTime
	return now-open.permit.startTime > q.computeOverdueAge() && (passingDelay > q.limiter.expiry/4 || q.isDraining && passingDelay >= 0)
}

// listOverdueCalls visits no other call in flight, because calls become overdue in the order of their IDs.
func (q *Queue) listOverdueCalls(now time.Duration) []CallID {
	losses := &q.losses
	losses.overdueCalls = slices.DeleteFunc(losses.overdueCalls, func(id CallID) bool { return q.calls[id] == nil })
	for ; losses.lastReviewedID < CallID(q.lastID); losses.lastReviewedID++ {
		if open := q.calls[losses.lastReviewedID+1]; open != nil && open.attempt != nil {
			if !q.isOverdue(now, open) {
				break
			}
			losses.overdueCalls = append(losses.overdueCalls, open.callID)
		}
	}
	return losses.overdueCalls
}

// runSaver saves the lost subjects periodically, and once more after ctx has ended.
func (v *Voter) runSaver(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = delay.Sleep(ctx, delay.GetTimeToMultiple(refreshInterval))
		if err := v.config.SaveLostSubjects(v.listLostSubjects()); err != nil {
			v.monitor.failureLog.Do(func() { v.monitor.logger.Warn("saving the ballots with lost samples failed", "error", err) })
		}
	}
}

// listLostSubjects includes the finished ballots that a restart would draw again.
func (v *Voter) listLostSubjects() []claim.Digest {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := time.Since(v.startTime)
	subjects := v.queue.ListLostSubjects(now)
	for _, pending := range slices.Concat(v.votes, v.lateVotes) {
		if pending.verdict == claim.NoVerdict || pending.verdict == claim.Deny && now-pending.replyTime > maxUnsavedDenialAge {
			subjects = append(subjects, pending.subject)
		}
	}
	return subjects
}
