package ledger

import (
	"math/bits"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/decision/legacy"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// evaluation applies the decision rule to some tallies. It writes only to them and to its own fields,
// so the evaluations of disjoint tallies can run concurrently.
type evaluation struct {
	*Ledger
	ballots ballotBuffer
	decided []*tally
	revotes []claim.Digest
	// due lists the tallies that may be emitted or closed.
	due []*tally
}

func (e *evaluation) evaluateTallies(candidates []*tally) {
	prefetchBallots(candidates)
	for _, open := range candidates {
		if open.Input == nil {
			e.evaluateTally(open)
		}
		open.publishBallots()
		if open.Pending != nil || open.RecordIndex != nil && e.isComplete(open) {
			e.due = append(e.due, open)
		}
	}
}

// evaluateTally decides an undecided tally if it can, and otherwise asks for the second ballots that
// could complete a semantic commit. Rules versions 2 and 3 wait for these outstanding ballots:
//
//   - None after the expiry, or after the answer window unless needsLateAnswers holds.
//   - A semantic commit waits for the reachable replicas that could contest it.
//   - A weaker outcome waits for the reachable replicas that could change it, or under rules version 2 for
//     all of them. Until the answer window has passed, that includes those that became unreachable less
//     than a window ago.
func (e *evaluation) evaluateTally(open *tally) {
	if open.hasFinalization() {
		e.evaluatePromptly(open)
		return
	} else if open.awaitsAllBallots() {
		e.evaluateAllBallots(open)
		return
	}
	hasWindowPassed := open.AdmissionIndex < e.watermarks.window
	if e.isExpired(open) || hasWindowPassed && !e.needsLateAnswers(open) {
		e.decideOnCastBallots(open)
		return
	}

	maxSupporterCount := open.countMaxSupporters()
	if maxSupporterCount >= e.rule.GetThreshold() && e.decideIfCertain(open, e.conditions.reachableMask, true) {
		return
	}
	e.requestRevotes(open, maxSupporterCount)

	awaitedMask := e.conditions.recentMask
	if hasWindowPassed {
		awaitedMask = e.conditions.reachableMask
	}
	if open.getOutstandingMask()&awaitedMask == 0 {
		e.decideOnCastBallots(open)
	} else if open.decidesEarly() && e.mayHaveWeakerOutcome(open, awaitedMask) {
		e.decideIfCertain(open, awaitedMask, false)
	}
}

// countMaxSupporters returns an upper bound on the supporters of any form, which ends most evaluations without reading the votes.
func (t *tally) countMaxSupporters() int {
	return max(bits.OnesCount64(t.approvingMask&^t.DiscardedMask), bits.OnesCount64(t.denyingMask&^t.DiscardedMask))
}

func (t *tally) decidesEarly() bool {
	return rules.GetNearestDefinition(t.RulesVersion).Ledger.DecidesEarly
}

// mayHaveWeakerOutcome is a quick test that is false while the ballots of awaitedMask determine
// whether the tally gets t answers, or a change of replica status could still let those commit.
func (e *evaluation) mayHaveWeakerOutcome(open *tally, awaitedMask uint64) bool {
	answeredMask := (open.approvingMask | open.denyingMask) &^ open.DiscardedMask
	return bits.OnesCount64(answeredMask) >= e.rule.GetThreshold() && !e.conditions.isStatusChanging ||
		bits.OnesCount64(answeredMask|open.getOutstandingMask()&awaitedMask) < e.rule.GetThreshold()
}

// decideIfCertain decides a tally whose outcome the replicas of replicaMask cannot change. A commit that
// has enough first-ballot supporters awaits no second ballot: had those arrived sooner, none would have been requested.
func (e *evaluation) decideIfCertain(open *tally, replicaMask uint64, requiresSemanticCommit bool) (isDecided bool) {
	outstandingMask, missingMask := open.getOutstandingMask()&replicaMask, open.getMissingMask()&replicaMask
	tryDecision := func(awaitedMask uint64) bool {
		input := e.buildCurrentInput(open, awaitedMask)
		result, isCertain := e.getLegacyRule(open).Evaluate(input, open.policy, &open.facts)
		if !isCertain || requiresSemanticCommit && result.Outcome != claim.SemanticCommit ||
			result.Outcome != claim.Abort && open.isMissingRetryBallots(replicaMask) ||
			awaitedMask != outstandingMask && !e.getLegacyRule(open).IsCommitWithoutRevote(input, result, open.policy) {
			return false
		}
		e.recordResult(open, awaitedMask, result)
		return true
	}
	return tryDecision(outstandingMask) || missingMask != outstandingMask && open.decidesEarly() && tryDecision(missingMask)
}

// requestRevotes counts on the outstanding first ballots of reachable replicas only during the first
// half of the answer window. Replicas that withhold their votes thus cannot delay a revote for longer.
func (e *evaluation) requestRevotes(open *tally, maxSupporterCount int) {
	// Up to f supporters can still have their ballots discarded, by equivocating.
	expectedCount := -e.membership.GetFaultLimit()
	if open.AdmissionIndex >= e.watermarks.revote {
		expectedCount = bits.OnesCount64(open.getMissingMask() & e.conditions.reachableMask)
	}
	if !e.getLegacyRule(open).MayNeedRevote(maxSupporterCount, expectedCount, open.policy) {
		return
	}
	revoters := e.getLegacyRule(open).SelectRevoters(e.buildCurrentInput(open, 0), expectedCount, open.policy)
	if addedMask := uint64(revoters) &^ open.RevoteMask; addedMask != 0 {
		open.RevoteMask |= addedMask
		open.PendingRevoteMask |= addedMask
		e.revotes = append(e.revotes, open.subject)
	}
}

func (e *evaluation) decideOnCastBallots(open *tally) {
	result, isCertain := e.selectRule(open).Evaluate(e.buildCurrentInput(open, 0), open.policy, &open.facts)
	if !isCertain {
		panic("the decision rule left a tally without awaited ballots undecided")
	}
	e.recordResult(open, 0, result)
}

func (e *evaluation) recordResult(open *tally, awaitedMask uint64, result decision.Result) {
	open.Input, open.claim = e.buildStoredInput(open, awaitedMask), nil
	open.Pending = &wire.PendingDecision{
		Outcome: string(result.Outcome), AbortReason: string(result.AbortReason),
		Verdict: uint32(result.Form.Verdict), PayoutCents: result.Form.PayoutCents, ReasonCodes: result.Form.ReasonCodes,
		Supporters: make([]uint32, len(result.Supporters)),
	}
	for index, replica := range result.Supporters {
		open.Pending.Supporters[index] = uint32(replica)
	}
	if open.Timing != nil {
		open.Timing.Trigger = string(e.findTrigger(open, awaitedMask))
	}
	e.decided = append(e.decided, open)
	if open.isFirstInHistory {
		open.record = e.buildRecord(open, priorHistory{}, &e.ballots)
	}
}

func (l *Ledger) isExpired(open *tally) bool { return open.AdmissionIndex < l.watermarks.expiry }

func (l *Ledger) buildStoredInput(open *tally, awaitedMask uint64) *wire.DecisionInput {
	input := l.conditions.buildInput(open.getCastMask(), open.revotedMask&^open.DiscardedMask, awaitedMask)
	input.Expired, input.MembershipEpoch = l.isExpired(open), l.membership.MembershipEpoch
	if open.hasFinalization() {
		input.SupportMargin, input.DissentWaivedMask = 0, l.conditions.dissentWaivedMask
		// A waived replica that votes in time keeps its say.
		if awaitedMask == 0 {
			input.WaivedMask = l.conditions.waivedMask
		}
	} else if l.GetRules().Histories.HasFinalization {
		// The marks of the active rules come too easily for an earlier version, which would ignore that dissent.
		input.AbstainingMask, input.CorrelatedPairs = 0, nil
	}
	return input
}

func (c *conditions) buildInput(castMask, secondCastMask, awaitedMask uint64) *wire.DecisionInput {
	return &wire.DecisionInput{
		CastMask: castMask, SecondCastMask: secondCastMask, AwaitedMask: awaitedMask,
		AbstainingMask: c.abstainingMask, ExcludedMask: c.excludedMask, SupportMargin: uint64(c.supportMargin), CorrelatedPairs: c.correlatedPairs,
	}
}

func (e *evaluation) buildCurrentInput(open *tally, awaitedMask uint64) decision.Input {
	return e.buildRuleInput(e.buildStoredInput(open, awaitedMask), open, &e.ballots)
}

// ballotBuffer is memory that buildRuleInput reuses. Its zero value is ready.
type ballotBuffer []decision.Ballot

// buildRuleInput returns the argument of the decision rule, whose ballots are stored in buffer.
func (l *Ledger) buildRuleInput(input *wire.DecisionInput, open *tally, buffer *ballotBuffer) decision.Input {
	return fillRuleInput(l.findRule(open), input, open.votes, buffer)
}

// selectRule returns the decision rule of the rules version that open pins.
func (l *Ledger) selectRule(open *tally) decision.Evaluator {
	return legacy.SelectRule(l.findRule(open), open.RulesVersion)
}

// getLegacyRule is selectRule for a tally of a rules version before 5.
func (l *Ledger) getLegacyRule(open *tally) *legacy.Rule {
	return legacy.NewRule(l.findRule(open), open.RulesVersion)
}

// fillRuleInput is buildRuleInput for the rule of input.
func fillRuleInput(rule *decision.Rule, input *wire.DecisionInput, votes []countedVote, buffer *ballotBuffer) decision.Input {
	if len(*buffer) != rule.GetSize() {
		*buffer = make(ballotBuffer, rule.GetSize())
	}
	ballots := *buffer
	for replica := range ballots {
		if !rule.GetVoters().Contains(replica) {
			ballots[replica] = decision.Ballot{Status: decision.NonVoting}
			continue
		}
		ballots[replica] = decision.Ballot{
			Cast:       hasReplica(input.CastMask, replica),
			SecondCast: hasReplica(input.SecondCastMask, replica),
			Awaited:    hasReplica(input.AwaitedMask, replica),
			Status:     getReplicaStatus(input.ExcludedMask, input.AbstainingMask, replica),
		}
		if masks := input.CorrelatedPairs.GetMasks(); replica < len(masks) {
			ballots[replica].CorrelatedWith = replicaset.Set(masks[replica])
		}
	}
	for index := range votes {
		switch vote, ballot := &votes[index], &ballots[votes[index].replica]; {
		case !vote.isSecond && ballot.Cast:
			ballot.Form, ballot.Abstention = vote.getForm(), vote.labels.abstention
		case vote.isSecond && ballot.SecondCast:
			ballot.SecondForm = vote.getForm()
		}
	}
	return decision.Input{
		Ballots: ballots, Expired: input.Expired, SupportMargin: decision.SupportMargin(input.SupportMargin),
		Waivers: decision.Waivers{ByAdmin: replicaset.Set(input.WaivedMask), WithDissent: replicaset.Set(input.DissentWaivedMask)},
	}
}

func getReplicaStatus(excludedMask, abstainingMask uint64, replica int) decision.ReplicaStatus {
	switch {
	case hasReplica(excludedMask, replica):
		return decision.Excluded
	case hasReplica(abstainingMask, replica):
		return decision.Abstaining
	}
	return decision.Active
}
