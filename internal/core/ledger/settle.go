package ledger

import (
	"math/bits"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
	"github.com/lorvane/quorate/verify"
)

// settleTallies decides, emits and closes what it can. It runs once, after all blocks of a commit:
// no client can observe the middle of a commit, so evaluating each vote would decide no sooner.
func (e *execution) settleTallies() error {
	candidates := e.touched
	for _, open := range candidates {
		open.isTouched = false
	}
	// Closing a tally can change the conditions, which can close more tallies.
	for isFirstPass := true; ; isFirstPass = false {
		if current := e.computeConditions(); current != e.conditions || e.isReevaluationDue {
			e.conditions, e.isReevaluationDue = current, false
			candidates = slices.Collect(e.iterateTallies)
		} else if !isFirstPass {
			return nil
		}
		for _, open := range candidates {
			// A tally without votes waits for a vote or its expiry.
			if open.element != nil && open.votedMask != 0 {
				if err := e.settleTally(open, false); err != nil {
					return err
				}
			}
		}
		if err := e.expireTallies(); err != nil {
			return err
		}
	}
}

// expireTallies closes the tallies that a quorum of watermarks has passed.
func (e *execution) expireTallies() error {
	for oldest := e.openTallies.Front(); oldest != nil; oldest = e.openTallies.Front() {
		open := oldest.Value.(*tally)
		passedCount := 0
		for _, replica := range e.state.Replicas {
			if replica.Watermark > open.AdmissionIndex {
				passedCount++
			}
		}
		if passedCount < e.membership.GetQuorum() {
			break
		}
		e.observeExpiry(open)
		// The oldest open tally is the first of its history, so it is emitted and closes.
		if err := e.settleTally(open, true); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) settleTally(open *tally, isExpired bool) error {
	if open.Input == nil {
		if e.evaluateTally(open, isExpired); open.Input != nil {
			e.effects.Decided = append(e.effects.Decided, open.subject)
		}
	}
	if open.Pending != nil {
		if err := e.emitDecisions(open.getOriginalID()); err != nil {
			return err
		}
	}
	if open.element != nil && open.RecordIndex != nil && (isExpired || e.isComplete(open)) {
		e.closeTally(open)
	}
	return nil
}

func (l *Ledger) isComplete(open *tally) bool {
	return open.getMissingMask()&l.conditions.getClosingMask(open.AdmissionIndex) == 0
}

func (l *Ledger) evaluateTally(open *tally, isExpired bool) {
	// Most evaluations end here, without reading the votes.
	counted := ^(open.DiscardedMask | l.conditions.excludedMask)
	supporterCount := max(bits.OnesCount64(open.approvingMask&counted), bits.OnesCount64(open.denyingMask&counted))
	if !isExpired && l.rule.AwaitsVerdict(supporterCount, bits.OnesCount64(open.getMissingMask()&l.conditions.awaitedMask&counted)) {
		return
	}
	awaitedMask := open.getMissingMask() & l.conditions.awaitedMask
	buildInput := func() *wire.DecisionInput {
		return &wire.DecisionInput{
			CastMask:       open.getCastMask(),
			AwaitedMask:    awaitedMask,
			AbstainingMask: l.conditions.abstainingMask,
			ExcludedMask:   l.conditions.excludedMask,
			Expired:        isExpired,
			Caution:        uint64(l.conditions.caution),
		}
	}
	result, isCertain := l.rule.Evaluate(l.buildRuleInput(buildInput(), open.votes), open.policy, &open.facts)
	if !isCertain && awaitedMask&l.conditions.laggingMask != 0 {
		// A lagging replica delays only the claims that would otherwise get a weaker outcome.
		awaitedMask &^= l.conditions.laggingMask
		result, isCertain = l.rule.Evaluate(l.buildRuleInput(buildInput(), open.votes), open.policy, &open.facts)
		isCertain = isCertain && result.Outcome == claim.SemanticCommit
	}
	if !isCertain {
		if isExpired {
			panic("the decision rule left an expired tally undecided")
		}
		return
	}
	// The second call keeps the first result, which every uncertain evaluation needs, on the stack.
	open.Input = buildInput()
	open.Pending = &wire.PendingDecision{
		Outcome: string(result.Outcome), AbortReason: string(result.AbortReason),
		Verdict: uint32(result.Form.Verdict), PayoutCents: result.Form.PayoutCents, ReasonCodes: result.Form.ReasonCodes,
		Supporters: make([]uint32, len(result.Supporters)),
	}
	for index, replica := range result.Supporters {
		open.Pending.Supporters[index] = uint32(replica)
	}
}

// emitDecisions appends the decisions at the front of a history's queue to the log.
func (e *execution) emitDecisions(originalID string) error {
	queue := e.pendingHistories[originalID]
	for queue.first != nil && queue.first.Pending != nil {
		open := queue.first
		history, err := e.editRow(originalID, open.isFirstInHistory)
		if err != nil {
			return err
		}
		decided := e.buildDecision(open, history.DecidedCount+1)
		recordIndex := e.appendRecord(record.Entry{Kind: record.KindDecision, Decision: decided})
		if err := e.indexDecision(history, decided, recordIndex); err != nil {
			return err
		}
		open.Pending, open.HistoryHead, open.RecordIndex = nil, nil, &recordIndex
		queue.first, open.nextInHistory = open.nextInHistory, nil
		queue.length--
		delete(e.pendingByClaimID, open.facts.ID)
		if e.isComplete(open) {
			e.closeTally(open)
		}
	}
	if queue.first == nil {
		delete(e.pendingHistories, originalID)
	}
	return nil
}

func (l *Ledger) buildDecision(open *tally, sequence uint64) *claim.Decision {
	itemDigests := make([][32]byte, l.membership.GetSize())
	for _, vote := range open.votes {
		if hasReplica(open.Input.CastMask, int(vote.replica)) {
			itemDigests[vote.replica] = vote.itemDigest
		}
	}
	pending := open.Pending
	decided := &claim.Decision{
		Kind: record.KindDecision, ClaimID: open.facts.ID, Attempt: open.facts.Attempt, Sequence: sequence,
		Outcome: claim.Outcome(pending.Outcome), Verdict: claim.Verdict(pending.Verdict),
		ReasonCodes: pending.ReasonCodes, AbortReason: claim.AbortReason(pending.AbortReason),
		Supporters:  make([]int, len(pending.Supporters)),
		ClaimDigest: open.claimDigest, PolicyDigest: open.policy.GetDigest(),
		VotesDigest: verify.ComputeVotesDigest(l.buildRuleInput(open.Input, open.votes), itemDigests),
		Simulated:   l.config.Simulated,
	}
	if decided.Outcome == claim.SemanticCommit {
		decided.PayoutCents = &pending.PayoutCents
	}
	for index, replica := range pending.Supporters {
		decided.Supporters[index] = int(replica)
	}
	return decided
}

// closeTally gives the votes of an emitted tally to calibration and moves it to the archive.
func (e *execution) closeTally(open *tally) {
	e.openTallies.Remove(open.element)
	open.element = nil
	delete(e.talliesBySubject, open.subject)
	e.effects.Closed = append(e.effects.Closed, open.subject)

	clear(e.observations)
	for _, vote := range open.votes {
		if hasReplica(open.getCastMask(), int(vote.replica)) {
			e.observations[vote.replica] = calibration.Observation{
				Cast: true, Form: vote.getForm(), PromptVersion: vote.labels.promptVersion,
				Sequence: vote.archiveIndex*block.MaxItemCount + uint64(vote.itemIndex),
			}
		}
	}
	e.appendCalibrationChanges(e.calibration.Observe(e.observations, open.policy))
	e.archiveTally(open)
}
