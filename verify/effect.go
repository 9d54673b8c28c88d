package verify

import "github.com/lorvane/quorate/claim"

// GetEffectiveDecision returns a copy of Decision with the answer and the hold of Finalization, if that is set.
// The copy is no record.
func (r *Result) GetEffectiveDecision() claim.Decision {
	if r.Finalization == nil {
		return r.Decision
	}
	return r.Finalization.Record.Finalization.ApplyTo(r.Decision)
}

// IsWaiting reports whether the commit awaits ballots, so that it is neither owed nor in need of a person.
// A finalization ends the wait, and so does a resolution of this or a later claim ID of the history.
func (r *Result) IsWaiting() bool {
	return r.Decision.Hold == claim.AwaitingBallots && r.Finalization == nil && r.Resolution == nil && r.SupersededBy == ""
}
