package legacy

import (
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	legacydecision "github.com/lorvane/quorate/internal/protocol/decision/legacy"
)

// evaluateWithRevotes decides an undecided tally if it can, and otherwise asks for the second ballots that
// could complete a semantic commit. Rules versions 2 and 3 wait for these outstanding ballots:
//
//   - None after the expiry, or after the answer window unless needsLateAnswers holds.
//   - A semantic commit waits for the reachable replicas that could contest it.
//   - A weaker outcome waits for the reachable replicas that could change it, or under rules version 2 for
//     all of them. Until the answer window has passed, that includes those that became unreachable less
//     than a window ago.
func (e *evaluation) evaluateWithRevotes(open *tally.Tally) {
	hasWindowPassed := open.AdmissionIndex < e.state.Watermarks.Window
	if e.state.IsExpired(open) || hasWindowPassed && !e.needsLateAnswers(open) {
		e.DecideOnCastBallots(open)
		return
	}

	maxSupporterCount := open.CountMaxSupporters()
	if maxSupporterCount >= e.state.Rule.GetThreshold() && e.decideIfCertain(open, e.state.Conditions.ReachableMask, true) {
		return
	}
	e.requestRevotes(open, maxSupporterCount)

	awaitedMask := e.state.Conditions.RecentMask
	if hasWindowPassed {
		awaitedMask = e.state.Conditions.ReachableMask
	}
	if open.GetOutstandingMask()&awaitedMask == 0 {
		e.DecideOnCastBallots(open)
	} else if decidesEarly(open) && e.mayHaveWeakerOutcome(open, awaitedMask) {
		e.decideIfCertain(open, awaitedMask, false)
	}
}

func decidesEarly(t *tally.Tally) bool {
	return rules.GetNearestDefinition(t.RulesVersion).Ledger.DecidesEarly
}

// mayHaveWeakerOutcome is a quick test that is false while the ballots of awaitedMask determine
// whether the tally gets t answers, or a change of replica status could still let those commit.
func (e *evaluation) mayHaveWeakerOutcome(open *tally.Tally, awaitedMask uint64) bool {
	answeredMask := (open.ApprovingMask | open.DenyingMask) &^ open.DiscardedMask
	return bits.OnesCount64(answeredMask) >= e.state.Rule.GetThreshold() && !e.state.Conditions.IsStatusChanging ||
		bits.OnesCount64(answeredMask|open.GetOutstandingMask()&awaitedMask) < e.state.Rule.GetThreshold()
}

// decideIfCertain decides a tally whose outcome the replicas of replicaMask cannot change. A commit that
// has enough first-ballot supporters awaits no second ballot: had those arrived sooner, none would have been requested.
func (e *evaluation) decideIfCertain(open *tally.Tally, replicaMask uint64, requiresSemanticCommit bool) (isDecided bool) {
	outstandingMask, missingMask := open.GetOutstandingMask()&replicaMask, open.GetMissingMask()&replicaMask
	tryDecision := func(awaitedMask uint64) bool {
		input := e.BuildCurrentInput(open, awaitedMask)
		result, isCertain := e.GetLegacyRule(open).Evaluate(input, open.Policy, &open.Facts)
		if !isCertain || requiresSemanticCommit && result.Outcome != claim.SemanticCommit ||
			result.Outcome != claim.Abort && isMissingRetryBallots(open, replicaMask) ||
			awaitedMask != outstandingMask && !e.GetLegacyRule(open).IsCommitWithoutRevote(input, result, open.Policy) {
			return false
		}
		e.RecordResult(open, awaitedMask, result)
		return true
	}
	return tryDecision(outstandingMask) || missingMask != outstandingMask && decidesEarly(open) && tryDecision(missingMask)
}

// requestRevotes counts on the outstanding first ballots of reachable replicas only during the first
// half of the answer window. Replicas that withhold their votes thus cannot delay a revote for longer.
func (e *evaluation) requestRevotes(open *tally.Tally, maxSupporterCount int) {
	// Up to f supporters can still have their ballots discarded, by equivocating.
	expectedCount := -e.state.Membership.GetFaultLimit()
	if open.AdmissionIndex >= e.state.Watermarks.Revote {
		expectedCount = bits.OnesCount64(open.GetMissingMask() & e.state.Conditions.ReachableMask)
	}
	if !e.GetLegacyRule(open).MayNeedRevote(maxSupporterCount, expectedCount, open.Policy) {
		return
	}
	revoters := e.GetLegacyRule(open).SelectRevoters(e.BuildCurrentInput(open, 0), expectedCount, open.Policy)
	if addedMask := uint64(revoters) &^ open.RevoteMask; addedMask != 0 {
		e.RequestRevote(open, addedMask)
	}
}

// SelectRule returns the decision rule of the rules version that open pins.
func (e *Executor) SelectRule(open *tally.Tally) decision.Evaluator {
	return legacydecision.SelectRule(e.state.FindRule(open), open.RulesVersion)
}

// GetLegacyRule is SelectRule for a tally of a rules version before 5.
func (e *Executor) GetLegacyRule(open *tally.Tally) *legacydecision.Rule {
	return legacydecision.NewRule(e.state.FindRule(open), open.RulesVersion)
}

// Decider stores what the evaluation of a tally has found.
type Decider interface {
	BuildCurrentInput(open *tally.Tally, awaitedMask uint64) decision.Input
	DecideOnCastBallots(open *tally.Tally)
	RecordResult(open *tally.Tally, awaitedMask uint64, result decision.Result)
	RequestRevote(open *tally.Tally, addedMask uint64)
}

type evaluation struct {
	*Executor
	Decider
}

// EvaluateTally gives decider the outcome of an undecided tally of a rules version before 5, if it has one yet.
// Calls with different tallies and deciders may run concurrently.
func (e *Executor) EvaluateTally(open *tally.Tally, decider Decider) {
	if current := (&evaluation{e, decider}); open.AwaitsAllBallots() {
		current.evaluateAllBallots(open)
	} else {
		current.evaluateWithRevotes(open)
	}
}
