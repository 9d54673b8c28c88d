package legacy

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	legacydecision "github.com/lorvane/quorate/internal/protocol/decision/legacy"
)

// evaluateAllBallots evaluates a tally of rules version 4, which requests no second ballots. The outcome is
// a function of the ballots that the present replicas cast before the expiry, and not of their order.
func (e *evaluation) evaluateAllBallots(open *tally.Tally) {
	// Calibration sees a tally only after its record. Outcomes that awaited their records would not cause a support margin.
	if open.Facts.IsAmendment() && e.tallies.HasPendingPredecessor(open) {
		return
	}
	if e.state.IsExpired(open) || open.GetMissingMask()&e.state.Conditions.GetPresentMask() == 0 {
		e.DecideOnCastBallots(open)
	} else if open.CountMaxSupporters() >= e.state.Rule.GetThreshold() {
		e.commitIfCertain(open)
	}
}

// commitIfCertain decides a semantic commit if no missing ballot, even of an absent replica, could prevent it
// or change its payout, on which its own hold and those of later amendments depend. The missing ballots of a
// retry determine whether it closes the dissent of its aborts.
func (e *evaluation) commitIfCertain(open *tally.Tally) {
	if open.Facts.Attempt > 1 || open.Facts.IsAmendment() {
		return
	}
	missingMask := open.GetMissingMask() & e.state.GetIncludedMask(e.state.Conditions.ExcludedMask)
	input := e.BuildCurrentInput(open, missingMask)
	input.SupportMargin = e.state.Conditions.ReachableMargin
	result, _ := e.GetLegacyRule(open).Evaluate(input, open.Policy, &open.Facts)
	if result.Outcome == claim.SemanticCommit && legacydecision.IsPayoutFinal(input, result) {
		// An audit uses the margin in force, which can select other supporters of the same payout.
		input.SupportMargin = e.state.Conditions.SupportMargin
		result, _ = e.GetLegacyRule(open).Evaluate(input, open.Policy, &open.Facts)
		e.RecordResult(open, missingMask, result)
	}
}
