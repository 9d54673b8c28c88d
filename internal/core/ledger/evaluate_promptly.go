package ledger

import (
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
)

func (t *tally) hasFinalization() bool {
	return rules.GetNearestDefinition(t.RulesVersion).Histories.HasFinalization
}

func (l *Ledger) hasThresholdOfBallots(open *tally) bool {
	return bits.OnesCount64(open.getCastMask()) >= l.rule.GetThreshold()
}

// markOverdueTallies takes the admission indexes [first, end) whose answer window has just ended.
func (l *Ledger) markOverdueTallies(first, end uint64) {
	for index := max(first, l.firstUndecidedIndex); index < end; index++ {
		if open := l.undecidedByIndex[index]; open != nil && open.hasFinalization() {
			open.IsOverdue = open.IsOverdue || !l.hasThresholdOfBallots(open)
		}
	}
}

// evaluatePromptly is evaluateTally from rules version 5. No payment depends on the time of a decision, because a
// commit on an inconclusive tally stays open. An abort is final, so it waits for every ballot that can be expected.
func (e *evaluation) evaluatePromptly(open *tally) {
	if open.facts.IsAmendment() && e.pendingHistories[open.getOriginalID()].first != open {
		return
	}
	missingMask := open.getMissingMask() & e.getIncludedMask(e.conditions.excludedMask)
	hasWindowEnded := open.AdmissionIndex < e.watermarks.window
	hasExpectedBallots := missingMask&e.conditions.expectedMask == 0
	mayAbort := hasExpectedBallots || hasWindowEnded && !open.IsOverdue
	if open.IsBulk {
		// Nobody waits for a bulk claim, and its file is what leaves the slowest replicas behind.
		mayAbort = missingMask&e.conditions.reachableMask == 0
	}
	switch {
	case e.isExpired(open) || missingMask == 0 || mayAbort && e.hasThresholdOfBallots(open):
		e.decideOnCastBallots(open)
	case open.countMaxSupporters() < e.rule.GetThreshold():
	case hasWindowEnded || hasExpectedBallots:
		e.commitIfPossible(open, 0)
	case open.facts.Attempt == 1:
		// The missing ballots of a retry determine whether it closes the dissent of its aborts.
		e.commitIfPossible(open, missingMask)
	}
}

func (e *evaluation) commitIfPossible(open *tally, awaitedMask uint64) {
	if result, isCertain := e.rule.Evaluate(e.buildCurrentInput(open, awaitedMask), open.policy, &open.facts); isCertain && result.Outcome != claim.Abort {
		e.recordResult(open, awaitedMask, result)
	}
}
