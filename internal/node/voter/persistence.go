package voter

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
)

// A vote is normally ordered within maxUnsavedVoteAge, so a healthy node saves few.
const maxUnsavedVoteAge = time.Second

// maxSaveBytes bounds the replies of one save, which holds a few copies of them.
const maxSaveBytes = 16 << 20

// AddLostSubjects takes the ballots whose first answers an earlier process may have lost.
func (q *Queue) AddLostSubjects(subjects []claim.Digest) {
	for _, subject := range subjects {
		q.releases.lostSubjects[subject] = struct{}{}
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

// runSaver saves the lost samples and the unordered answers periodically, and once more after ctx has ended.
func (v *Voter) runSaver(ctx context.Context) {
	for isRunning, hasBacklog := true, false; isRunning || hasBacklog; {
		if !hasBacklog {
			isRunning = delay.Sleep(ctx, delay.GetTimeToMultiple(refreshInterval))
		}
		subjects, openSubjects, unsaved := v.listUnorderedBallots()
		batch := limitSave(unsaved)
		err := errors.Join(v.config.SaveLostSubjects(subjects), v.saveAnswers(batch, subjects), v.config.SaveOpenSubjects(openSubjects))
		if hasBacklog = err == nil && len(batch) < len(unsaved); err != nil {
			v.monitor.failureLog.Do(func() { v.monitor.logger.Warn("saving the ballots that are not ordered failed", "error", err) })
		}
	}
}

// listUnorderedBallots returns the ballots that a restart must not draw again, those that it may draw again, and those
// among the former whose answers are not saved yet.
func (v *Voter) listUnorderedBallots() (subjects, openSubjects []claim.Digest, unsaved []*pendingVote) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := time.Since(v.startTime)
	subjects = v.queue.ListLostSubjects(now)
	for _, pending := range slices.Concat(v.votes, v.lateVotes, v.deferredVotes) {
		switch {
		case pending.awaitsRivalCheck:
			openSubjects = appendRedraw(openSubjects, pending.subject, pending.redrawCause)
		case pending.unsaved == nil:
			subjects = append(subjects, pending.subject)
		case v.queue.isDraining || pending.unsaved.vote.Verdict == uint32(claim.NoVerdict) || now-pending.replyTime > maxUnsavedVoteAge:
			subjects, unsaved = append(subjects, pending.subject), append(unsaved, pending)
		default:
			openSubjects = append(openSubjects, pending.subject)
		}
	}
	for _, open := range v.queue.calls {
		if open.attempt != nil {
			openSubjects = append(openSubjects, open.attempt.Subject)
		}
	}
	for subject, cause := range v.queue.losses.redrawCauses {
		openSubjects = appendRedraw(openSubjects, subject, cause)
	}
	return subjects, openSubjects, unsaved
}

func appendRedraw(openSubjects []claim.Digest, subject claim.Digest, cause RedrawCause) []claim.Digest {
	if cause == RedrawAfterFailure {
		return append(openSubjects, subject, deriveFailureKey(subject))
	}
	return append(openSubjects, subject)
}

// deriveFailureKey returns the entry among the open subjects which records that subject has RedrawAfterFailure.
func deriveFailureKey(subject claim.Digest) claim.Digest {
	for index := range subject {
		subject[index] = ^subject[index]
	}
	return subject
}

func limitSave(unsaved []*pendingVote) []*pendingVote {
	byteCount := 0
	for index, pending := range unsaved {
		if byteCount += pending.unsaved.reply.byteCount; byteCount >= maxSaveBytes {
			return unsaved[:index+1]
		}
	}
	return unsaved
}

func (v *Voter) saveAnswers(unsaved []*pendingVote, keptSubjects []claim.Digest) error {
	sealed := map[claim.Digest][]byte{}
	for _, pending := range unsaved {
		sealed[pending.subject] = pending.unsaved.sealAnswer()
	}
	if err := v.config.Answers.SaveAnswers(sealed, keptSubjects); err != nil {
		return err
	}
	for _, pending := range unsaved {
		pending.unsaved = nil
	}
	return nil
}
