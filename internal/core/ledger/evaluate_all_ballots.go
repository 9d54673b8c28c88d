package ledger

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

func (t *tally) awaitsAllBallots() bool {
	return getNearestRules(t.RulesVersion).Voting.AwaitsAllBallots
}

// evaluateAllBallots is evaluateTally from rules version 4. The outcome is a function of the ballots that
// the present replicas cast before the expiry, and not of their order:
//
//  1. If all first ballots yield a semantic commit, that is the outcome.
//  2. Otherwise they select the revoters, and the outcome is that of the first ballots with the second
//     ballots of exactly those replicas.
//
// A second ballot that is requested while first ballots are missing only saves time, and counts if step 2 selects it.
func (e *evaluation) evaluateAllBallots(open *tally) {
	awaitedMask := e.conditions.getPresentMask()
	if e.isExpired(open) {
		awaitedMask = 0
	}
	if open.getMissingMask()&awaitedMask != 0 {
		if supporterCount := open.countMaxSupporters(); supporterCount < e.rule.GetThreshold() || !e.commitIfCertain(open) {
			e.requestRevotes(open, supporterCount)
		}
		return
	}
	input := e.buildStoredInput(open, 0)
	secondCastMask := input.SecondCastMask
	input.SecondCastMask = 0
	firstBallots := e.buildRuleInput(input, open, &e.ballots)
	if result, _ := e.rule.Evaluate(firstBallots, open.policy, &open.facts); result.Outcome == claim.SemanticCommit {
		e.recordResult(open, input, result)
		return
	}
	revoterMask := uint64(e.rule.SelectRevoters(firstBallots, 0, open.policy))
	e.addRevoters(open, revoterMask&awaitedMask)
	if revoterMask&awaitedMask&open.PendingRevoteMask == 0 {
		input.SecondCastMask = secondCastMask & revoterMask
		e.decideOnInput(open, input)
	}
}

// commitIfCertain decides a semantic commit on first ballots if no missing one, even of an absent replica,
// could prevent it or determine a hold. Those ballots can still move the median, on which the holds of an
// amendment and of a payout limit depend. They also determine whether a retry closes the dissent of its aborts.
func (e *evaluation) commitIfCertain(open *tally) (isDecided bool) {
	if open.facts.Attempt > 1 || open.facts.IsAmendment() {
		return false
	}
	stored := e.conditions.buildInput(open.getCastMask(), 0, open.getMissingMask()&e.getIncludedMask(e.conditions.excludedMask))
	input := e.buildRuleInput(stored, open, &e.ballots)
	result, _ := e.rule.Evaluate(input, open.policy, &open.facts)
	if result.Outcome != claim.SemanticCommit || !e.rule.MeetsEveryReachableTier(input, result, open.policy) ||
		!open.getSubmitter().AllowsTotal(decision.ComputeMaxPayout(result.Form, open.policy)) {
		return false
	}
	e.recordResult(open, stored, result)
	return true
}
