package ledger

import (
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// evaluateTally decides an undecided tally if it can, and otherwise asks for the second ballots that
// could complete a semantic commit. It determines which outstanding ballots a decision waits for:
//
//   - None after the expiry, or after the answer window unless needsLateAnswers holds.
//   - A semantic commit waits for the reachable replicas that could contest it.
//   - A weaker outcome waits for every reachable replica. Until the answer window has passed, it also
//     waits for those that became unreachable less than a window ago.
func (e *execution) evaluateTally(open *tally) {
	hasWindowPassed := open.AdmissionIndex < e.watermarks.window
	if e.isExpired(open) || hasWindowPassed && !e.needsLateAnswers(open) {
		e.decideOnCastBallots(open)
		return
	}

	// This upper bound on the supporters of any form ends most evaluations without reading the votes.
	maxSupporterCount := max(bits.OnesCount64(open.approvingMask&^open.DiscardedMask), bits.OnesCount64(open.denyingMask&^open.DiscardedMask))
	if maxSupporterCount >= e.rule.GetThreshold() {
		awaitedMask := open.getOutstandingMask() & e.conditions.reachableMask
		if result, _ := e.rule.Evaluate(e.buildCurrentInput(open, awaitedMask), open.policy, &open.facts); result.Outcome == claim.SemanticCommit {
			e.recordResult(open, awaitedMask, result)
			return
		}
	}
	e.requestRevotes(open, maxSupporterCount)

	awaitedMask := e.conditions.recentMask
	if hasWindowPassed {
		awaitedMask = e.conditions.reachableMask
	}
	if open.getOutstandingMask()&awaitedMask == 0 {
		e.decideOnCastBallots(open)
	}
}

// needsLateAnswers reports whether fewer than a quorum have answered, an honest replica still owes a
// ballot, and the outstanding ballots could complete a commit. Up to f replicas that owe one may all be
// Byzantine, so they alone do not prolong the wait.
func (l *Ledger) needsLateAnswers(open *tally) bool {
	approvingMask, denyingMask := open.approvingMask&^open.DiscardedMask, open.denyingMask&^open.DiscardedMask
	finishedMask, awaitedMask := open.getCastMask()&^open.getOutstandingMask(), open.getOutstandingMask()&l.conditions.reachableMask
	return max(bits.OnesCount64(approvingMask|denyingMask), bits.OnesCount64(finishedMask)) < l.membership.GetQuorum() &&
		max(bits.OnesCount64(approvingMask|awaitedMask), bits.OnesCount64(denyingMask|awaitedMask)) >= l.rule.GetThreshold()
}

// requestRevotes counts on the outstanding first ballots of reachable replicas only during the first
// half of the answer window. Replicas that withhold their votes thus cannot delay a revote for longer.
func (e *execution) requestRevotes(open *tally, maxSupporterCount int) {
	// Up to f supporters can still have their ballots discarded, by equivocating.
	expectedCount := -e.membership.GetFaultLimit()
	if open.AdmissionIndex >= e.watermarks.revote {
		expectedCount = bits.OnesCount64(open.getMissingMask() & e.conditions.reachableMask)
	}
	if !e.rule.MayNeedRevote(maxSupporterCount, expectedCount, open.policy) {
		return
	}
	revoters := e.rule.SelectRevoters(e.buildCurrentInput(open, 0), expectedCount, open.policy)
	if addedMask := uint64(revoters) &^ open.RevoteMask; addedMask != 0 {
		open.RevoteMask |= addedMask
		open.PendingRevoteMask |= addedMask
		e.effects.Revotes = append(e.effects.Revotes, open.subject)
	}
}

func (e *execution) decideOnCastBallots(open *tally) {
	result, isCertain := e.rule.Evaluate(e.buildCurrentInput(open, 0), open.policy, &open.facts)
	if !isCertain {
		panic("the decision rule left a tally without awaited ballots undecided")
	}
	e.recordResult(open, 0, result)
}

func (e *execution) recordResult(open *tally, awaitedMask uint64, result decision.Result) {
	open.Input, open.claim = e.buildStoredInput(open, awaitedMask), nil
	open.Pending = &wire.PendingDecision{
		Outcome: string(result.Outcome), AbortReason: string(result.AbortReason),
		Verdict: uint32(result.Form.Verdict), PayoutCents: result.Form.PayoutCents, ReasonCodes: result.Form.ReasonCodes,
		Supporters: make([]uint32, len(result.Supporters)),
	}
	for index, replica := range result.Supporters {
		open.Pending.Supporters[index] = uint32(replica)
	}
	delete(e.undecidedByIndex, open.AdmissionIndex)
	e.effects.Decided = append(e.effects.Decided, open.subject)
}

func (l *Ledger) isExpired(open *tally) bool { return open.AdmissionIndex < l.watermarks.expiry }

func (l *Ledger) buildStoredInput(open *tally, awaitedMask uint64) *wire.DecisionInput {
	return &wire.DecisionInput{
		CastMask:       open.getCastMask(),
		SecondCastMask: open.revotedMask &^ open.DiscardedMask,
		AwaitedMask:    awaitedMask,
		AbstainingMask: l.conditions.abstainingMask,
		ExcludedMask:   l.conditions.excludedMask,
		Expired:        l.isExpired(open),
		Caution:        uint64(l.conditions.supportMargin),
	}
}

func (l *Ledger) buildCurrentInput(open *tally, awaitedMask uint64) decision.Input {
	return l.buildRuleInput(l.buildStoredInput(open, awaitedMask), open.votes)
}

// buildRuleInput returns the argument of the decision rule. The next call overwrites its ballots.
func (l *Ledger) buildRuleInput(input *wire.DecisionInput, votes []countedVote) decision.Input {
	for replica := range l.ballots {
		l.ballots[replica] = decision.Ballot{
			Cast:       hasReplica(input.CastMask, replica),
			SecondCast: hasReplica(input.SecondCastMask, replica),
			Awaited:    hasReplica(input.AwaitedMask, replica),
			Standing:   getStanding(input.ExcludedMask, input.AbstainingMask, replica),
		}
	}
	for index := range votes {
		switch vote, ballot := &votes[index], &l.ballots[votes[index].replica]; {
		case !vote.isSecond && ballot.Cast:
			ballot.Form, ballot.Abstention = vote.getForm(), vote.labels.abstention
		case vote.isSecond && ballot.SecondCast:
			ballot.SecondForm = vote.getForm()
		}
	}
	return decision.Input{Ballots: l.ballots, Expired: input.Expired, SupportMargin: decision.SupportMargin(input.Caution)}
}

func getStanding(excludedMask, abstainingMask uint64, replica int) decision.Standing {
	switch {
	case hasReplica(excludedMask, replica):
		return decision.Excluded
	case hasReplica(abstainingMask, replica):
		return decision.Abstaining
	}
	return decision.Active
}
