package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision/legacy"
)

func (t *tally) awaitsAllBallots() bool {
	return rules.GetNearestDefinition(t.RulesVersion).Voting.AwaitsAllBallots
}

// evaluateAllBallots is evaluateTally under rules version 4, which requests no second ballots. The outcome is
// a function of the ballots that the present replicas cast before the expiry, and not of their order.
func (e *evaluation) evaluateAllBallots(open *tally) {
	// Calibration sees a tally only after its record. Outcomes that awaited their records would not cause a support margin.
	if open.facts.IsAmendment() && e.pendingHistories[open.getOriginalID()].first != open {
		return
	}
	if e.isExpired(open) || open.getMissingMask()&e.conditions.getPresentMask() == 0 {
		e.decideOnCastBallots(open)
	} else if open.countMaxSupporters() >= e.rule.GetThreshold() {
		e.commitIfCertain(open)
	}
}

// commitIfCertain decides a semantic commit if no missing ballot, even of an absent replica, could prevent it
// or change its payout, on which its own hold and those of later amendments depend. The missing ballots of a
// retry determine whether it closes the dissent of its aborts.
func (e *evaluation) commitIfCertain(open *tally) {
	if open.facts.Attempt > 1 || open.facts.IsAmendment() {
		return
	}
	missingMask := open.getMissingMask() & e.getIncludedMask(e.conditions.excludedMask)
	input := e.buildCurrentInput(open, missingMask)
	input.SupportMargin = e.conditions.reachableMargin
	result, _ := e.getLegacyRule(open).Evaluate(input, open.policy, &open.facts)
	if result.Outcome == claim.SemanticCommit && legacy.IsPayoutFinal(input, result) {
		// An audit uses the margin in force, which can select other supporters of the same payout.
		input.SupportMargin = e.conditions.supportMargin
		result, _ = e.getLegacyRule(open).Evaluate(input, open.policy, &open.facts)
		e.recordResult(open, missingMask, result)
	}
}
