package voter

import (
	"time"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// The ledger asks only dissenters for a second ballot, and often late. A dissenter whose calls race therefore lets the other calls
// of its first ballot continue, and the first of them to answer supplies the second ballot. That answer
// comes from another call than the first ballot, and is selected by its latency alone.

// mayNeedSecondBallot reports whether form differs from the leading form of an undecided tally.
func (r *race) mayNeedSecondBallot(form claim.Form) bool {
	if r.attempt.isSecondBallot() || !r.settings.IsRacing() {
		return false
	}
	return r.isDissent(form, r.evaluator.config.GetProgress(r.attempt))
}

func (r *race) isDissent(form claim.Form, progress Progress) bool {
	return progress.LeadingForm.Verdict != claim.NoVerdict && !decision.Agree(&form, &progress.LeadingForm, r.attempt.Policy)
}

// retainCalls keeps the other calls of a finished race, and the first of their answers, until the decision or the race's deadline.
func (r *race) retainCalls() {
	e, spareAnswer := r.evaluator, make(chan *callResult, 1)
	e.spareAnswers.Store(r.attempt.Subject, spareAnswer)
	offerAnswer := func(result *callResult) {
		if result.AbstentionReason == "" && r.ctx.Err() == nil {
			r.cancel()
			spareAnswer <- result
		}
	}
	for _, answer := range r.answers {
		offerAnswer(answer)
	}
	e.workers.Go(func() {
		defer r.cancel()
		defer e.spareAnswers.CompareAndDelete(r.attempt.Subject, spareAnswer)
		for e.config.GetProgress(r.attempt).ReplicaCount > 0 && !r.isOverdue() {
			select {
			case result := <-r.results:
				offerAnswer(result)
			case <-time.After(updateInterval):
			case <-e.ctx.Done():
				return
			}
		}
	})
}

// takeSpareAnswer returns nil unless attempt is a second ballot whose first has retained its calls.
func (e *ModelEvaluator) takeSpareAnswer(attempt *Attempt) <-chan *callResult {
	if !attempt.isSecondBallot() {
		return nil
	}
	stored, _ := e.spareAnswers.LoadAndDelete(attempt.Subject)
	spareAnswer, _ := stored.(chan *callResult)
	return spareAnswer
}
