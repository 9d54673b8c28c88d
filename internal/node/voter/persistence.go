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

// LostSample is a ballot whose first answer a process may have lost.
type LostSample struct {
	Subject claim.Digest
	// PayoutCents is that of the first answer if that is known to be an approval, and otherwise 0. Only an approval of it can replace that answer.
	PayoutCents int64
}

// AddLostSamples takes those of an earlier process.
func (q *Queue) AddLostSamples(samples []LostSample) {
	for _, sample := range samples {
		if q.releases.lostSubjects[sample.Subject] = struct{}{}; sample.PayoutCents != 0 {
			q.firstPayouts[sample.Subject] = sample.PayoutCents
		}
	}
}

// ListLostSubjects returns the owed and the released ballots with a suspected or confirmed loss, in no order.
// It adds the overdue calls, because a restart would select against those slow samples, and during a drain all open calls.
func (q *Queue) ListLostSubjects(now time.Duration) []claim.Digest {
	subjects := slices.Collect(maps.Keys(q.releases.lostSubjects))
	callIDs := q.listOverdueCalls(now)
	if q.isDraining && !q.isHanging() {
		callIDs = slices.Collect(maps.Keys(q.calls))
	}
	for _, id := range callIDs {
		if attempt := q.calls[id].attempt; attempt != nil {
			subjects = append(subjects, attempt.Subject)
		}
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

// isOverdue reports whether a call is old, and much later ones have passed it.
func (q *Queue) isOverdue(now time.Duration, open *task) bool {
	return now-open.permit.startTime > q.computeOverdueAge() && q.losses.lastAnswerStart-open.permit.startTime > q.limiter.expiry/4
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

// runSaver saves the lost samples periodically, and once more after ctx has ended.
func (v *Voter) runSaver(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = delay.Sleep(ctx, delay.GetTimeToMultiple(refreshInterval))
		if err := v.config.SaveLostSamples(v.listLostSamples()); err != nil {
			v.monitor.failureLog.Do(func() { v.monitor.logger.Warn("saving the ballots with lost samples failed", "error", err) })
		}
	}
}

// listLostSamples includes the finished ballots that a restart would draw again.
func (v *Voter) listLostSamples() (samples []LostSample) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := time.Since(v.startTime)
	for _, subject := range v.queue.ListLostSubjects(now) {
		samples = append(samples, LostSample{subject, v.queue.firstPayouts[subject]})
	}
	for _, pending := range slices.Concat(v.votes, v.lateVotes, v.deferredVotes) {
		_, isReplacement := v.queue.firstPayouts[pending.subject]
		if v.queue.isDraining || isReplacement || pending.verdict == claim.NoVerdict || pending.verdict == claim.Deny && now-pending.replyTime > maxUnsavedDenialAge {
			samples = append(samples, LostSample{pending.subject, pending.payoutCents})
		}
	}
	return samples
}
