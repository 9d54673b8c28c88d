package voter

import (
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/voting"
)

// The ballots that keep failing hold at most half of the bound on late ballots, so that the others find a slot.
const maxFailingCount, maxFailingBytes = voting.MaxLateBallotCount / 2, voting.MaxLateNarrativeBytes / 2

// releaseState decides which late ballots return to the ledger's disk.
type releaseState struct {
	failingCount, failingBytes int
	// lostSubjects holds the ballots that have lost a sample, and that were released or belong to an earlier process.
	lostSubjects map[claim.Digest]struct{}
	// isolatedStarts holds retryState.firstIsolatedStart of the released ballots, so that a release does not postpone their abstentions.
	isolatedStarts map[claim.Digest]time.Duration
}

func (r *releaseState) addFailing(failing *task, count int) {
	r.failingCount += count
	if failing.attempt.Claim != nil {
		r.failingBytes += count * len(failing.attempt.Claim.Narrative)
	}
}

// MarkSurplus releases the ballot on subject as soon as that cannot replace a sample.
func (q *Queue) MarkSurplus(subject claim.Digest) {
	surplus := q.tasks[subject]
	if surplus == nil {
		return
	}
	if surplus.isSurplus = true; surplus.callID == 0 && q.releaseBallot(surplus) {
		q.dequeueBallot(surplus)
	}
}

// releaseBallot takes a ballot without a call, and reports whether it has released it.
func (q *Queue) releaseBallot(ballot *task) bool {
	isFailing := ballot.isDecided && ballot.retries.failureCount >= maxPromptFailureCount
	if isFailing && !ballot.hasFailingSlot && q.releases.failingCount < maxFailingCount && q.releases.failingBytes < maxFailingBytes {
		ballot.hasFailingSlot = true
		q.releases.addFailing(ballot, 1)
	}
	hasLostSample := q.losses.hasLostSample(ballot)
	isSuspect := ballot.loss.interrupted.kind != noLoss || ballot.loss.unusable.kind != noLoss && !hasLostSample
	if isSuspect || !ballot.isSurplus && (!isFailing || ballot.hasFailingSlot) {
		return false
	}
	redrawCause := q.losses.redrawCauses[ballot.attempt.Subject]
	if q.deleteBallot(ballot); hasLostSample {
		q.releases.lostSubjects[ballot.attempt.Subject] = struct{}{}
	} else if redrawCause != NoRedraw {
		q.losses.redrawCauses[ballot.attempt.Subject] = redrawCause
	}
	if ballot.retries.isolatedCount > 0 {
		q.releases.isolatedStarts[ballot.attempt.Subject] = ballot.retries.firstIsolatedStart
	}
	q.effects.Released = append(q.effects.Released, ballot.attempt.Subject)
	return true
}
