package admission

import (
	"maps"
	"slices"

	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// mustWait reports whether the new claim opened lacks capacity, or would overtake a waiting claim that has priority over it.
func (a *Admitter) mustWait(opened *tally.Tally) bool {
	if opened.IsBulk {
		return a.queue.GetWaitingCount() > 0 || a.state.AdmissionCount >= a.limits.Bulk
	}
	return a.queue.HasWaitingLiveClaim() || a.queue.HasHistory(opened.Facts.ID) || a.state.AdmissionCount >= a.limits.Live
}

func (a *Admitter) enqueueClaim(waiting *tally.Tally, batch *wire.SubmissionBatch) {
	waiting.AdmissionQueueEntry = &wire.AdmissionQueueEntry{QueueIndex: a.state.EnqueuedCount, Session: batch.Session, BatchNumber: batch.BatchNumber}
	a.state.EnqueuedCount++
	a.queue.AddClaim(waiting)
}

// AdvanceQueue admits the claims for which the reports of this commit have made capacity available, and then rejects
// those whose wait timeout has passed at a quorum, with the later claims of their histories.
func (a *Admitter) AdvanceQueue() error {
	if a.queue.GetWaitingCount() == 0 {
		return nil
	}
	limits := a.ComputeLimits()
	receipts, reader := map[batchID]*wire.BatchReceipt{}, a.auditLog.NewClaimReader()
	liveKeys := slices.Sorted(maps.Keys(a.queue.live))
	if err := a.admitRoundRobin(a.queue.live, limits.Live, reader, receipts); err != nil {
		return err
	}
	if err := a.admitToReservedCapacity(liveKeys, reader, receipts); err != nil {
		return err
	}
	if err := a.admitRoundRobin(a.queue.bulk, limits.Bulk, reader, receipts); err != nil {
		return err
	}
	watermark := a.state.FindQuorumWatermark(func(author *wire.ReplicaState) uint64 { return author.AvailableCapacity.GetWaitWatermark() })
	for a.queue.GetWaitingCount() > 0 && a.queue.claims[0].AdmissionQueueEntry.QueueIndex < watermark {
		a.rejectHistory(a.queue.claims[0].GetOriginalID(), receipts)
	}
	a.evictVoidSessions()
	return nil
}

// admitRoundRobin admits one claim for each client key of queues in rotation, until the admission count reaches limit.
func (a *Admitter) admitRoundRobin(queues map[string]*keyQueue, limit uint64, reader *auditlog.ClaimReader, receipts map[batchID]*wire.BatchReceipt) error {
	clientKeys := slices.Sorted(maps.Keys(queues))
	for position := a.state.AdmissionCount; len(queues) > 0 && a.state.AdmissionCount < limit; position++ {
		if next := a.getAdmissibleClaim(queues[clientKeys[position%uint64(len(clientKeys))]]); next != nil {
			if err := a.admitWaitingClaim(next, reader, receipts); err != nil {
				return err
			}
		}
	}
	return nil
}

// getAdmissibleClaim returns the claim to admit next for queue, or nil. That is the first waiting claim in the
// history of the queue's oldest one, whatever its key and priority.
func (a *Admitter) getAdmissibleClaim(queue *keyQueue) *tally.Tally {
	if queue != nil {
		if first := a.queue.byHistory[queue.claims[0].GetOriginalID()][0]; first == queue.claims[0] || a.state.GetRules().Ledger.AdmitsPredecessors {
			return first
		}
	}
	return nil
}

// admitWaitingClaim starts the attempt of the first waiting claim of a history. It rejects the claim instead
// if an admin command has made it inadmissible, so that the client's next submission gets the refusal.
func (a *Admitter) admitWaitingClaim(waiting *tally.Tally, reader *auditlog.ClaimReader, receipts map[batchID]*wire.BatchReceipt) error {
	if a.state.GetRules().Ledger.PinsAtAdmission {
		state, err := a.histories.ReadClaimStateWithHint(waiting.Facts.ID, waiting.IsFirstInHistory)
		if err != nil {
			return err
		}
		hasValidFacts := a.policies.Current.ValidateFacts(waiting.Facts.DeclaredFacts) == nil
		if !hasValidFacts || !a.state.GetClients().ContainsKey(waiting.ClientKey) || a.hasReachedAttemptLimit(state) {
			a.rejectHistory(waiting.GetOriginalID(), receipts)
			return nil
		}
		history, err := a.histories.ReadHistoryContext(waiting.Facts.ID, state)
		if err != nil {
			return err
		}
		waiting.RulesVersion = a.state.GetRules().Version
		if waiting.PinContext(a.policies.Current, history); waiting.Claim != nil {
			waiting.Claim.History = history
		}
	}
	a.dequeueClaim(waiting, wire.AdmissionStatus_ADMISSION_STATUS_ADMITTED, receipts)
	// The decisions of a history are emitted in order, so a live successor needs these ballots as soon as its own.
	if successors := a.queue.byHistory[waiting.GetOriginalID()]; len(successors) > 0 && !successors[len(successors)-1].IsBulk {
		waiting.IsBulk = false
	}
	return a.startAttempt(waiting, reader)
}

// rejectHistory rejects all waiting claims of the history of originalID.
func (a *Admitter) rejectHistory(originalID string, receipts map[batchID]*wire.BatchReceipt) {
	for _, rejected := range slices.Clone(a.queue.byHistory[originalID]) {
		a.voidBatch(rejected)
		a.dequeueClaim(rejected, wire.AdmissionStatus_ADMISSION_STATUS_REJECTED, receipts)
		a.state.OpenClaimBytes -= uint64(rejected.ClaimBytes)
		a.auditLog.ReleaseClaim(rejected.ClaimLocation)
		if a.state.GetRules().Histories.HasErasure {
			a.auditLog.AddRejectedClaim(originalID, rejected.ClaimLocation)
		}
	}
}

type batchID struct {
	clientKey            string
	session, batchNumber uint64
}

// dequeueClaim removes a claim, and adds its final status to the receipt that this commit has for its batch.
func (a *Admitter) dequeueClaim(waiting *tally.Tally, status wire.AdmissionStatus, receipts map[batchID]*wire.BatchReceipt) {
	id := batchID{string(waiting.ClientKey), waiting.AdmissionQueueEntry.Session, waiting.AdmissionQueueEntry.BatchNumber}
	receipt := receipts[id]
	if receipt == nil {
		receipt = &wire.BatchReceipt{Session: id.session, BatchNumber: id.batchNumber, CommitIndex: a.state.CommitIndex}
		receipts[id] = receipt
		a.Receipts = append(a.Receipts, ClientReceipt{ClientKey: waiting.ClientKey, BatchReceipt: receipt})
	}
	receipt.Receipts = append(receipt.Receipts, &wire.Receipt{Status: status})
	receipt.SubmissionIndexes = append(receipt.SubmissionIndexes, waiting.SubmissionIndex)
	a.queue.removeClaim(waiting)
}
