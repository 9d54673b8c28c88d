package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// MeasureProgress returns the progress of the first ballots on subject, or the zero value unless the
// attempt is undecided.
func (v *View) MeasureProgress(subject claim.Digest) decision.Progress {
	open := v.talliesBySubject.getValue(subject)
	if open == nil {
		return decision.Progress{}
	}
	ballots := open.ballots.Load()
	if ballots == nil || ballots.input != nil {
		return decision.Progress{}
	}
	input := v.conditions.buildInput(ballots.castMask, ballots.secondCastMask, ballots.missingMask&v.conditions.reachableMask)
	return v.rule.MeasureProgress(fillRuleInput(input, ballots.votes, make(ballotBuffer, v.replicaCount)), open.policy)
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
