package voter

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/concurrency/delay"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// The ledger asks only dissenters for a second ballot, and often late. A dissenter therefore lets the hedges
// of its first ballot continue, and the first of them to answer supplies the second ballot. That answer
// comes from another call than the first ballot, and is selected by its latency alone.

// mayNeedSecondBallot reports whether form differs from the leading form of an undecided tally.
func (r *race) mayNeedSecondBallot(form claim.Form) bool {
	if r.attempt.isSecondBallot() {
		return false
	}
	leading := r.evaluator.config.GetProgress(r.attempt).LeadingForm
	return leading.Verdict != claim.NoVerdict && !decision.Agree(&form, &leading, r.attempt.Policy)
}

// retainHedges keeps the hedges of a finished race, and their answer, until the decision or the race's deadline.
func (r *race) retainHedges() {
	e := r.evaluator
	e.retainedRaces.Store(r.attempt.Subject, r)
	e.workers.Go(func() {
		defer r.cancelExtraCalls()
		defer e.retainedRaces.CompareAndDelete(r.attempt.Subject, r)
		for e.config.GetProgress(r.attempt).ReplicaCount > 0 && !r.isOverdue() {
			if !delay.Sleep(e.ctx, updateInterval) {
				return
			}
		}
	})
}

// adoptHedges lets the retained hedges of the first ballot answer the second ballot r.
func (r *race) adoptHedges() {
	retained, isFound := r.evaluator.retainedRaces.LoadAndDelete(r.attempt.Subject)
	if !isFound {
		return
	}
	first := retained.(*race)
	first.mutex.Lock()
	defer first.mutex.Unlock()
	first.successor = r
	first.forwardSpareAnswer()
}

// keepSpareAnswer takes an answer that arrives after the end of the race. It requires r.mutex.
func (r *race) keepSpareAnswer(answer Evaluation) {
	if r.spareAnswer == nil {
		r.spareAnswer = &answer
		r.cancelExtraCalls()
		r.forwardSpareAnswer()
	}
}

// forwardSpareAnswer requires r.mutex, which is locked before that of the successor.
func (r *race) forwardSpareAnswer() {
	if r.spareAnswer != nil && r.successor != nil {
		r.successor.endRace(*r.spareAnswer, 1)
	}
}
