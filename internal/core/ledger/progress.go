package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// MeasureProgress returns the progress of the first ballots on subject, or the zero value unless the
// attempt is undecided.
func (l *Ledger) MeasureProgress(subject claim.Digest) decision.Progress {
	open := l.talliesBySubject[subject]
	if open == nil || open.Input != nil {
		return decision.Progress{}
	}
	input := l.buildStoredInput(open, open.getMissingMask()&l.conditions.reachableMask)
	return l.rule.MeasureProgress(l.buildRuleInput(input, open.votes, new(ballotBuffer)), open.policy)
}

// HasModelQuorum reports whether a quorum of the replicas is reachable and reports an available model.
func (l *Ledger) HasModelQuorum() bool {
	availableCount := 0
	for index, replica := range l.state.Replicas {
		if hasReplica(l.conditions.reachableMask, index) && !replica.Report.GetModelUnavailable() {
			availableCount++
		}
	}
	return availableCount >= l.membership.GetQuorum()
}
