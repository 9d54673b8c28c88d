package voter

import (
	"time"

	"github.com/lorvane/quorate/internal/node/rationale"
)

// minFallbackDelay lets a healthy dispersal finish if its reply arrives after the due time.
const minFallbackDelay = time.Second

// deliverFallbackVotes returns once locators has the early locator of the reply, or overdue is removed. A superseded task
// ends only after that locator. The outboxes then still deliver its other shards, within their own size limit.
func (v *Voter) deliverFallbackVotes(overdue *task, evaluation Evaluation, locators <-chan rationale.Locator) {
	if len(locators) == 0 {
		v.config.DeliverFallback(newVote(overdue.attempt, evaluation))
	}
	select {
	case <-overdue.ctx.Done():
	case locator := <-locators:
		vote := newVote(overdue.attempt, evaluation)
		vote.RationaleDigest, vote.RationaleSegment = locator.Digest[:], locator.Segment
		v.config.DeliverFallback(vote)
		v.mutex.Lock()
		defer v.mutex.Unlock()
		if overdue.isRebuildable = true; overdue.isSuperseded {
			v.removeTask(overdue)
		}
	}
}
