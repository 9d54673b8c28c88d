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
func (q *Queue) ListLostSubjects() []claim.Digest {
	subjects := slices.Collect(maps.Keys(q.releases.lostSubjects))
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
	subjects, now := v.queue.ListLostSubjects(), time.Since(v.startTime)
	for _, pending := range v.votes {
		if pending.verdict == claim.NoVerdict || pending.verdict == claim.Deny && now-pending.replyTime > maxUnsavedDenialAge {
			subjects = append(subjects, pending.subject)
		}
	}
	v.mutex.Unlock()
	slices.SortFunc(subjects, func(left, right claim.Digest) int { return bytes.Compare(left[:], right[:]) })
	if slices.Equal(subjects, saved) {
		return saved
	}
	if err := v.config.SaveLostSubjects(subjects); err != nil {
		v.monitor.failureLog.Do(func() { v.monitor.logger.Warn("saving the ballots with lost samples failed", "error", err) })
		return saved
	}
	return subjects
}
