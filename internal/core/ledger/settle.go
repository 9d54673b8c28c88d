package ledger

import (
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/calibration"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// touchTally schedules a tally for evaluation at the end of the commit.
func (e *execution) touchTally(open *tally) {
	if !open.isTouched {
		open.isTouched = true
		e.touched = append(e.touched, open)
	}
}

// touchUndecided touches the undecided tallies whose admission index is in [first, end).
func (e *execution) touchUndecided(first, end uint64) {
	for index := max(first, e.firstUndecidedIndex); index < end; index++ {
		if open := e.undecidedByIndex[index]; open != nil {
			e.touchTally(open)
		}
	}
}

// settleTallies decides, emits and closes what it can. It runs once, after all blocks of a commit:
// no client can observe the middle of a commit, so evaluating each vote would decide no sooner.
func (e *execution) settleTallies() error {
	defer e.advanceFirstUndecidedIndex()
	previous := e.watermarks
	e.watermarks = e.computeWatermarks()
	e.updateTimeliness(previous)
	e.markOverdueTallies(previous.window, e.watermarks.window)
	e.touchUndecided(previous.revote, e.watermarks.revote)
	e.touchUndecided(previous.window, e.watermarks.window)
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
		// A tally without votes waits for a vote or its expiry.
		if err := e.settleInSteps(slices.DeleteFunc(candidates, func(open *tally) bool { return open.element == nil || open.votedMask == 0 })); err != nil {
			return err
		}
		if err := e.expireTallies(); err != nil {
			return err
		}
	}
}

// expireTallies closes every expired tally. They are the oldest ones, so none waits for an earlier
// attempt of its history that stays open.
func (e *execution) expireTallies() error {
	var expired []*tally
	for open := range e.iterateTallies {
		if !e.isExpired(open) {
			break
		}
		expired = append(expired, open)
	}
	return e.settleInSteps(expired)
}

// settleCandidates evaluates the tallies concurrently, and then emits and closes them in order.
func (e *execution) settleCandidates(candidates []*tally) error {
	var evaluations []*evaluation
	var tasks []func()
	for part := range slices.Chunk(candidates, elementsPerTask) {
		next := &evaluation{Ledger: e.Ledger}
		evaluations, tasks = append(evaluations, next), append(tasks, func() { next.evaluateTallies(part) })
	}
	e.runTasks(tasks, len(candidates))
	var due []*tally
	for _, finished := range evaluations {
		due = append(due, finished.due...)
		e.effects.Revotes = append(e.effects.Revotes, finished.revotes...)
		for _, open := range finished.decided {
			delete(e.undecidedByIndex, open.AdmissionIndex)
			e.effects.Decided = append(e.effects.Decided, open.subject)
		}
	}
	for _, open := range due {
		if open.Pending != nil {
			if err := e.emitDecisions(open.getOriginalID()); err != nil {
				return err
			}
		}
		if open.element != nil && open.RecordIndex != nil && e.isComplete(open) {
			if err := e.closeTally(open); err != nil {
				return err
			}
		}
	}
	return nil
}

// isComplete reports whether a decided tally has stopped waiting for late first ballots. It waits
// for an unreachable replica as long as a weaker outcome does. The tallies with dissent would otherwise
// close together after all others, which calibration would take for a drift.
func (l *Ledger) isComplete(open *tally) bool {
	awaitedMask := l.conditions.getPresentMask()
	if open.hasFinalization() {
		awaitedMask = l.conditions.expectedMask
	}
	return l.isExpired(open) || open.getAcceptedMask()&awaitedMask == 0
}

// emitDecisions appends the decisions at the front of a history's queue to the log.
func (e *execution) emitDecisions(originalID string) error {
	queue := e.pendingHistories[originalID]
	for queue.first != nil && queue.first.Pending != nil {
		open := queue.first
		e.addUndecidedCount(open.ClientKey, -1)
		recordIndex, err := e.appendDecision(open)
		if err != nil {
			return err
		}
		open.Pending, open.HistoryHead, open.RecordIndex = nil, nil, &recordIndex
		e.talliesByRecordIndex[recordIndex] = open
		queue.first, open.nextInHistory = open.nextInHistory, nil
		queue.length--
		delete(e.pendingByClaimID, open.facts.ID)
		if e.isComplete(open) {
			if err := e.closeTally(open); err != nil {
				return err
			}
		}
	}
	if queue.first == nil {
		delete(e.pendingHistories, originalID)
	} else if queue.first.awaitsAllBallots() || queue.first.hasFinalization() {
		e.successors = append(e.successors, queue.first)
	}
	return nil
}

// closeTally judges the late ballots of an emitted tally, gives its votes to calibration and moves it to the audit log.
func (e *execution) closeTally(open *tally) error {
	neighbors := &openSample{e.Ledger, open.element.Prev(), open.element.Next()}
	e.openTallies.Remove(open.element)
	open.element = nil
	delete(e.talliesBySubject, open.subject)
	delete(e.talliesByRecordIndex, *open.RecordIndex)
	e.effects.Closed = append(e.effects.Closed, open.subject)
	if open.IsOpenCommit {
		if e.effects.OpenCommits == nil {
			e.effects.OpenCommits = map[claim.Digest]uint64{}
		}
		e.effects.OpenCommits[open.subject] = *open.RecordIndex
	}

	e.observeMissingVotes(open)
	e.recordSupport(open)
	if err := e.appendLateDissent(open); err != nil {
		return err
	}
	e.scoreVotes(open, neighbors)
	e.moveTallyToAuditLog(open)
	return nil
}

func (e *execution) scoreVotes(open *tally, neighbors *openSample) {
	clear(e.observations)
	decided, _ := e.selectRule(open).Evaluate(e.buildRuleInput(open.Input, open, &e.ballots), open.policy, &open.facts)
	for index := range open.votes {
		switch vote := &open.votes[index]; {
		case !hasReplica(open.getCastMask(), int(vote.replica)):
		case vote.isSecond:
			e.observations[vote.replica].SecondForm = vote.getForm()
		default:
			e.observations[vote.replica] = calibration.Observation{
				Cast: true, Form: vote.getForm(), PromptVersion: vote.labels.promptVersion,
				Sequence:   vote.getSequence(),
				IsCanceled: vote.labels.abstention != nil && vote.labels.abstention.Reason == decision.ReasonStoppedAtDecision,
			}
			observed := &e.observations[vote.replica]
			observed.AgreesWithCommit = decided.Outcome == claim.SemanticCommit && decision.Agree(&observed.Form, &decided.Form, open.policy)
		}
	}
	e.listClosedTally(open.subject, decided)
	if open.FollowsDissent {
		e.calibration.ObserveRepeatedDispute(e.observations, open.policy)
		return
	}
	e.appendCalibrationChanges(e.calibration.Observe(e.observations, open.policy, neighbors))
}
