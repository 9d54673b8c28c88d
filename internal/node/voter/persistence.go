package voter

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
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
// It adds the overdue calls that later ones have passed, because a restart would select against those slow samples.
func (q *Queue) ListLostSubjects(now time.Duration) []claim.Digest {
	subjects := slices.Collect(maps.Keys(q.releases.lostSubjects))
	for _, open := range q.calls {
		if startTime := open.permit.startTime; open.attempt != nil && now-startTime > q.limiter.expiry/2 && q.losses.lastAnswerStart > startTime+q.limiter.expiry/4 {
			subjects = append(subjects, open.attempt.Subject)
		}
	}
	for suspect := range q.losses.suspects {
		if suspect.loss != (lossState{}) {
			subjects = append(subjects, suspect.attempt.Subject)
		}
	}
	return subjects
}

// saveLostSubjects takes and returns the last saved value. It includes the finished ballots that a restart would draw again.
func (v *Voter) saveLostSubjects(saved []claim.Digest) []claim.Digest {
	v.mutex.Lock()
	now := time.Since(v.startTime)
	subjects := v.queue.ListLostSubjects(now)
	for _, pending := range v.votes {
		if pending.verdict == claim.NoVerdict || pending.verdict == claim.Deny && now-pending.replyTime > maxUnsavedDenialAge {
			subjects = append(subjects, pending.subject)
		}
	}
	v.mutex.Unlock()
	slices.SortFunc(subjects, func(left, right claim.Digest) int { return bytes.Compare(left[:], right[:]) })
	if subjects = slices.Compact(subjects); slices.Equal(subjects, saved) {
		return saved
	}
	if err := v.config.SaveLostSubjects(subjects); err != nil {
		v.monitor.failureLog.Do(func() { v.monitor.logger.Warn("saving the ballots with lost samples failed", "error", err) })
		return saved
	}
	return subjects
}
