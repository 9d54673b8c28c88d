package ledger

import (
	"container/list"
	"sync/atomic"

	"github.com/lorvane/quorate/checker"
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// tally is an open attempt. It is undecided while Input is nil, then pending until its history
// has emitted the earlier decisions, and then takes late votes until it closes.
type tally struct {
	// Tally and votes are the replicated part; all other fields follow from them. Tally.Votes is nil.
	*wire.Tally
	votes []countedVote
	// The masks include the discarded votes. approvingMask and denyingMask cover both ballots.
	votedMask, revotedMask, approvingMask, denyingMask uint64
	// checkedMask holds the authors whose vote a preparation has checked. It affects no result.
	checkedMask atomic.Uint64
	// element is nil once the tally has closed.
	element   *list.Element
	isTouched bool
	// isFirstInHistory saves a read, and lets the record be built concurrently.
	isFirstInHistory bool
	// claim saves reading a whole archived block for a second ballot. It is nil after the decision, and
	// after a restart. The host shares it, so it is immutable.
	claim *claim.Claim
	// record is set from the decision of a tally that is first in its history until its emission, in the same commit.
	record *decisionRecord

	policy        *checker.Policy
	facts         claim.Facts
	claimDigest   claim.Digest
	subject       claim.Digest
	nextInHistory *tally
	published     *publishedTally
}

func newTally(stored *wire.Tally, facts claim.Facts, policy *checker.Policy) *tally {
	created := &tally{Tally: stored, facts: facts, claimDigest: facts.ComputeDigest()}
	created.pinContext(policy, facts.History)
	// A tally that was open at the migration from format 1 continues under the initial version.
	stored.RulesVersion = max(stored.RulesVersion, rules.InitialVersion)
	return created
}

// pinContext sets the policy and the history context, and the subject that follows from them.
func (t *tally) pinContext(policy *checker.Policy, history claim.HistoryContext) {
	t.policy, t.facts.History, t.HistoryContext = policy, history, encodeHistoryContext(history)
	t.subject = history.ExtendSubject(claim.ComputeSubject(t.claimDigest, t.facts.Attempt, policy.GetDigest()))
}

func (t *tally) getOriginalID() string { return claim.GetOriginalID(t.facts.ID) }

// getCastMask returns the replicas whose votes count.
func (t *tally) getCastMask() uint64 { return t.votedMask &^ t.DiscardedMask }

// getMissingMask returns the replicas that could still vote. Bits beyond the committee are set.
func (t *tally) getMissingMask() uint64 { return ^(t.votedMask | t.DiscardedMask) }

// getAcceptedMask returns the replicas whose first ballots the tally still takes. Under rules version 4, a
// replica that the decision did not allow for counts as crashed.
func (t *tally) getAcceptedMask() uint64 {
	if t.Input != nil && t.awaitsAllBallots() {
		return t.getMissingMask() & t.Input.AwaitedMask
	}
	return t.getMissingMask()
}

// getOutstandingMask returns the replicas that owe a first or a second ballot.
func (t *tally) getOutstandingMask() uint64 {
	return t.getMissingMask() | t.PendingRevoteMask&^t.DiscardedMask
}

// getNeededOrdinal returns the ordinal of the ballot that the tally takes from replica, or 0. After
// the decision it takes only first ballots, which calibration needs.
func (t *tally) getNeededOrdinal(replica int) uint32 {
	switch {
	case hasReplica(t.getAcceptedMask(), replica):
		return decision.FirstOrdinal
	case hasReplica(t.getOutstandingMask(), replica) && t.Input == nil:
		return decision.SecondOrdinal
	}
	return 0
}

// buildAttempt returns the request for a first ballot. submitted may be nil.
func (t *tally) buildAttempt(submitted *claim.Claim) *Attempt {
	return &Attempt{
		Subject: t.subject, AdmissionIndex: t.AdmissionIndex, Claim: submitted, Facts: &t.facts, Policy: t.policy, IsDecided: t.Input != nil,
		RulesVersion: t.RulesVersion, Ordinal: decision.FirstOrdinal, IsBulk: t.IsBulk,
	}
}

// addTally opens a tally. Calls must be in admission order.
func (l *Ledger) addTally(opened *tally) {
	opened.element = l.openTallies.PushBack(opened)
	l.talliesBySubject[opened.subject] = opened
	opened.published = &publishedTally{
		claimLocation: opened.ClaimLocation, submissionIndex: opened.SubmissionIndex, historyContext: opened.HistoryContext, policy: opened.policy,
	}
	opened.publishBallots()
	l.publisher.recordOpenedTally(opened)
	if opened.Input == nil {
		l.undecidedByIndex[opened.AdmissionIndex] = opened
	}
	if opened.RecordIndex != nil {
		l.talliesByRecordIndex[*opened.RecordIndex] = opened
		return
	}
	l.pendingByClaimID[opened.facts.ID] = opened
	l.addUndecidedCount(opened.ClientKey, 1)
	queue := l.pendingHistories[opened.getOriginalID()]
	if queue == nil {
		queue = &pendingHistory{first: opened}
		l.pendingHistories[opened.getOriginalID()] = queue
	} else {
		queue.last.nextInHistory = opened
	}
	queue.last = opened
	queue.length++
}

// moveTallyToAuditLog moves a closed tally from memory to the audit log.
func (l *Ledger) moveTallyToAuditLog(closed *tally) {
	l.state.OpenClaimBytes -= uint64(closed.ClaimBytes)
	l.auditLog.ReleaseClaim(closed.ClaimLocation)
	closed.Votes = l.voteBuffer.convertLocations(closed.votes)
	closed.Facts, closed.PolicyDigest, closed.ClaimBytes = nil, nil, 0
	l.auditLog.AppendTally(closed.Tally)
	l.publisher.closedTallies = append(l.publisher.closedTallies, closed.published)
}

func (l *Ledger) advanceFirstUndecidedIndex() {
	oldestIndex, found := l.GetOldestOpenIndex()
	if !found {
		oldestIndex = l.state.AdmissionCount
	}
	l.firstUndecidedIndex = max(l.firstUndecidedIndex, oldestIndex)
	for l.firstUndecidedIndex < l.state.AdmissionCount && l.undecidedByIndex[l.firstUndecidedIndex] == nil {
		l.firstUndecidedIndex++
	}
}

// iterateTallies visits the open tallies in admission order. The visitor must not close any.
func (s *replicatedState) iterateTallies(yield func(*tally) bool) {
	for element := s.openTallies.Front(); element != nil; element = element.Next() {
		if !yield(element.Value.(*tally)) {
			return
		}
	}
}

func hasReplica(mask uint64, replica int) bool { return replicaset.Set(mask).Contains(replica) }
