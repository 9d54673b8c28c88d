package ledger

import (
	"maps"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// admissionQueue holds the claims that are ordered and admissible, but for which a quorum has no capacity yet.
// Each has a tally with a AdmissionQueueEntry, which takes no votes and which no read reports. Later submissions
// chain to a waiting claim as if it were admitted.
type admissionQueue struct {
	// claims is in queue order. Like keyQueue.claims, it keeps a claim that has left until that is in front.
	claims []*tally
	// live and bulk hold the claims of each priority by client key.
	live, bulk map[string]*keyQueue
	byClaimID  map[string]*tally
	// byHistory holds the claims of each original claim ID, in queue order.
	byHistory map[string][]*tally
}

// keyQueue holds the waitingCount claims of one client key and priority, in queue order.
type keyQueue struct {
	claims       []*tally
	waitingCount int
	claimBytes   uint64
}

func newAdmissionQueue() admissionQueue {
	return admissionQueue{live: map[string]*keyQueue{}, bulk: map[string]*keyQueue{}, byClaimID: map[string]*tally{}, byHistory: map[string][]*tally{}}
}

func (w *admissionQueue) getQueues(isBulk bool) map[string]*keyQueue {
	if isBulk {
		return w.bulk
	}
	return w.live
}

// HasWaitingLiveClaim reports whether the admission queue has a claim that is not bulk.
func (l *Ledger) HasWaitingLiveClaim() bool { return len(l.admissionQueue.live) > 0 }

// GetWaitingCount returns the number of claims in the admission queue.
func (l *Ledger) GetWaitingCount() int { return len(l.admissionQueue.byClaimID) }

// GetEnqueuedCount returns the number of claims that have ever joined the admission queue.
func (l *Ledger) GetEnqueuedCount() uint64 { return l.state.EnqueuedCount }

// CountWaitingClaims returns the number of waiting live claims of each client key that has any.
func (l *Ledger) CountWaitingClaims() map[string]int {
	counts := map[string]int{}
	for clientKey, queue := range l.admissionQueue.live {
		counts[clientKey] = queue.waitingCount
	}
	return counts
}

func (w *admissionQueue) addClaim(waiting *tally) {
	queues := w.getQueues(waiting.IsBulk)
	queue := queues[string(waiting.ClientKey)]
	if queue == nil {
		queue = &keyQueue{}
		queues[string(waiting.ClientKey)] = queue
	}
	queue.claims, queue.waitingCount = append(queue.claims, waiting), queue.waitingCount+1
	queue.claimBytes += uint64(waiting.ClaimBytes)
	w.claims = append(w.claims, waiting)
	w.byClaimID[waiting.facts.ID] = waiting
	w.byHistory[waiting.getOriginalID()] = append(w.byHistory[waiting.getOriginalID()], waiting)
}

// removeClaim requires the first waiting claim of a history.
func (w *admissionQueue) removeClaim(waiting *tally) {
	waiting.AdmissionQueueEntry = nil
	delete(w.byClaimID, waiting.facts.ID)
	originalID := waiting.getOriginalID()
	if w.byHistory[originalID] = trimDeparted(w.byHistory[originalID]); len(w.byHistory[originalID]) == 0 {
		delete(w.byHistory, originalID)
	}
	queues := w.getQueues(waiting.IsBulk)
	queue := queues[string(waiting.ClientKey)]
	queue.claimBytes -= uint64(waiting.ClaimBytes)
	if queue.claims, queue.waitingCount = trimDeparted(queue.claims), queue.waitingCount-1; queue.waitingCount == 0 {
		delete(queues, string(waiting.ClientKey))
	}
	w.claims = trimDeparted(w.claims)
}

// trimDeparted drops the claims at the front that have left the queue.
func trimDeparted(claims []*tally) []*tally {
	for len(claims) > 0 && claims[0].AdmissionQueueEntry == nil {
		claims[0], claims = nil, claims[1:]
	}
	return claims
}

func (w *admissionQueue) iterateClaims(yield func(*tally) bool) {
	for _, waiting := range w.claims {
		if waiting.AdmissionQueueEntry != nil && !yield(waiting) {
			return
		}
	}
}

// getAdmissibleClaim returns the claim to admit next for queue, or nil. That is the first waiting claim in the
// history of the queue's oldest one, whatever its key and priority.
func (l *Ledger) getAdmissibleClaim(queue *keyQueue) *tally {
	if queue != nil {
		if first := l.admissionQueue.byHistory[queue.claims[0].getOriginalID()][0]; first == queue.claims[0] || l.GetRules().Ledger.AdmitsPredecessors {
			return first
		}
	}
	return nil
}

func (w *admissionQueue) hasHistory(claimID string) bool {
	return len(w.byHistory[claim.GetOriginalID(claimID)]) > 0
}

// extendClaimState adds the waiting claims of the history of claimID to state, and returns the last of them or nil.
func (w *admissionQueue) extendClaimState(claimID string, state *claimState) *tally {
	claims := w.byHistory[claim.GetOriginalID(claimID)]
	if len(claims) == 0 {
		return nil
	}
	if waiting := w.byClaimID[claimID]; waiting != nil {
		state.Attempts = append(state.Attempts, &wire.AttemptState{ClaimDigest: waiting.claimDigest[:]})
	}
	last := claims[len(claims)-1]
	state.AdmittedCount += uint64(len(claims))
	state.HeadDigest, state.lastClaimDigest = last.HistoryHead, last.claimDigest[:]
	return last
}

// deriveHistoryContext returns the context of the amendment that follows the waiting claim previous.
func deriveHistoryContext(previous *tally, state claimState) claim.HistoryContext {
	pinned := previous.facts.History
	pinned.OwedCents, pinned.Previous = getExpectedCents(state.history), previous.facts.GetSummary()
	if !previous.facts.IsAmendment() {
		pinned.Original = pinned.Previous
	}
	return pinned
}

// deferRefusal replaces a refusal that may rest on a waiting claim, because that claim can still be rejected.
func (w *admissionQueue) deferRefusal(refusal *wire.Receipt, facts *claim.Facts, source submissionSource) *wire.Receipt {
	switch refusal.Status {
	case wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE:
		waiting := w.byClaimID[facts.ID]
		if waiting == nil || waiting.facts.Attempt != facts.Attempt {
			return refusal
		}
		if entry := waiting.AdmissionQueueEntry; entry.Session == source.batch.Session && entry.BatchNumber == source.batch.BatchNumber && waiting.SubmissionIndex == source.index {
			return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_STILL_WAITING}
		}
	case wire.AdmissionStatus_ADMISSION_STATUS_CONTENT_CONFLICT, wire.AdmissionStatus_ADMISSION_STATUS_PREVIOUS_ATTEMPT_NOT_ABORTED,
		wire.AdmissionStatus_ADMISSION_STATUS_SUPERSEDED:
		if !w.hasHistory(facts.ID) {
			return refusal
		}
	default:
		return refusal
	}
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL}
}

// mustWait reports whether the new claim opened lacks capacity, or would overtake a waiting claim that has priority over it.
func (e *execution) mustWait(opened *tally) bool {
	if opened.IsBulk {
		return e.GetWaitingCount() > 0 || e.state.AdmissionCount >= e.admissionLimits.bulk
	}
	return e.HasWaitingLiveClaim() || e.admissionQueue.hasHistory(opened.facts.ID) || e.state.AdmissionCount >= e.admissionLimits.live
}

func (e *execution) enqueueClaim(waiting *tally, batch *wire.SubmissionBatch) {
	waiting.AdmissionQueueEntry = &wire.AdmissionQueueEntry{QueueIndex: e.state.EnqueuedCount, Session: batch.Session, BatchNumber: batch.BatchNumber}
	e.state.EnqueuedCount++
	e.admissionQueue.addClaim(waiting)
}

// advanceAdmissionQueue admits the claims for which the reports of this commit have made capacity available, and then rejects
// those whose wait timeout has passed at a quorum, with the later claims of their histories.
func (e *execution) advanceAdmissionQueue() error {
	if e.GetWaitingCount() == 0 {
		return nil
	}
	limits := e.computeAdmissionLimits()
	receipts, reader := map[batchID]*wire.BatchReceipt{}, e.auditLog.NewClaimReader()
	liveKeys := slices.Sorted(maps.Keys(e.admissionQueue.live))
	if err := e.admitRoundRobin(e.admissionQueue.live, limits.live, reader, receipts); err != nil {
		return err
	}
	if err := e.admitToReservedCapacity(liveKeys, reader, receipts); err != nil {
		return err
	}
	if err := e.admitRoundRobin(e.admissionQueue.bulk, limits.bulk, reader, receipts); err != nil {
		return err
	}
	watermark := e.findQuorumWatermark(func(author *wire.ReplicaState) uint64 { return author.AvailableCapacity.GetWaitWatermark() })
	for e.GetWaitingCount() > 0 && e.admissionQueue.claims[0].AdmissionQueueEntry.QueueIndex < watermark {
		e.returnHistory(e.admissionQueue.claims[0].getOriginalID(), receipts)
	}
	e.evictVoidSessions()
	return nil
}

// admitRoundRobin admits one claim for each client key of queues in rotation, until the admission count reaches limit.
func (e *execution) admitRoundRobin(queues map[string]*keyQueue, limit uint64, reader *auditlog.ClaimReader, receipts map[batchID]*wire.BatchReceipt) error {
	clientKeys := slices.Sorted(maps.Keys(queues))
	for turn := e.state.AdmissionCount; len(queues) > 0 && e.state.AdmissionCount < limit; turn++ {
		if next := e.getAdmissibleClaim(queues[clientKeys[turn%uint64(len(clientKeys))]]); next != nil {
			if err := e.admitWaitingClaim(next, reader, receipts); err != nil {
				return err
			}
		}
	}
	return nil
}

// admitWaitingClaim starts the attempt of the first waiting claim of a history. It returns the claim instead
// if an admin command has made it inadmissible, so that the client's next submission gets the refusal.
func (e *execution) admitWaitingClaim(waiting *tally, reader *auditlog.ClaimReader, receipts map[batchID]*wire.BatchReceipt) error {
	if e.GetRules().Ledger.PinsAtAdmission {
		state, err := e.readClaimStateWithHint(waiting.facts.ID, waiting.isFirstInHistory)
		if err != nil {
			return err
		}
		hasValidFacts := e.policy.ValidateFacts(waiting.facts.DeclaredFacts) == nil
		if !hasValidFacts || !e.GetClients().ContainsKey(waiting.ClientKey) || e.hasReachedAttemptLimit(state) {
			e.returnHistory(waiting.getOriginalID(), receipts)
			return nil
		}
		history, err := e.readHistoryContext(waiting.facts.ID, state)
		if err != nil {
			return err
		}
		waiting.RulesVersion = e.GetRules().Version
		if waiting.pinContext(e.policy, history); waiting.claim != nil {
			waiting.claim.History = history
		}
	}
	e.dequeueClaim(waiting, wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED, receipts)
	// The decisions of a history are emitted in order, so a live successor needs these ballots as soon as its own.
	if successors := e.admissionQueue.byHistory[waiting.getOriginalID()]; len(successors) > 0 && !successors[len(successors)-1].IsBulk {
		waiting.IsBulk = false
	}
	return e.startAttempt(waiting, reader)
}

// returnHistory returns all waiting claims of the history of originalID.
func (e *execution) returnHistory(originalID string, receipts map[batchID]*wire.BatchReceipt) {
	for _, rejected := range slices.Clone(e.admissionQueue.byHistory[originalID]) {
		e.voidBatch(rejected)
		e.dequeueClaim(rejected, wire.AdmissionStatus_ADMISSION_STATUS_REJECTED, receipts)
		e.state.OpenClaimBytes -= uint64(rejected.ClaimBytes)
		e.auditLog.ReleaseClaim(rejected.ClaimLocation)
		if e.GetRules().Histories.HasErasure {
			e.auditLog.AddRejectedClaim(originalID, rejected.ClaimLocation)
		}
	}
}

type batchID struct {
	clientKey            string
	session, batchNumber uint64
}

// dequeueClaim removes a claim, and adds its final status to the receipt that this commit has for its batch.
func (e *execution) dequeueClaim(waiting *tally, status wire.AdmissionStatus, receipts map[batchID]*wire.BatchReceipt) {
	id := batchID{string(waiting.ClientKey), waiting.AdmissionQueueEntry.Session, waiting.AdmissionQueueEntry.BatchNumber}
	receipt := receipts[id]
	if receipt == nil {
		receipt = &wire.BatchReceipt{Session: id.session, BatchNumber: id.batchNumber, CommitIndex: e.state.CommitIndex}
		receipts[id] = receipt
		e.effects.Receipts = append(e.effects.Receipts, ClientReceipt{ClientKey: waiting.ClientKey, BatchReceipt: receipt})
	}
	receipt.Receipts = append(receipt.Receipts, &wire.Receipt{Status: status})
	receipt.SubmissionIndexes = append(receipt.SubmissionIndexes, waiting.SubmissionIndex)
	e.admissionQueue.removeClaim(waiting)
}
