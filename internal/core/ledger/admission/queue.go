package admission

import (
	"math"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/histories"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Queue holds the claims that are ordered and admissible, but for which a quorum has no capacity yet.
// Each has a tally with an AdmissionQueueEntry, which takes no votes and which no read reports. Later submissions
// chain to a waiting claim as if it were admitted.
type Queue struct {
	// claims is in queue order. Like keyQueue.claims, it keeps a claim that has left until that is in front.
	claims []*tally.Tally
	// live and bulk hold the claims of each priority by client key.
	live, bulk map[string]*keyQueue
	ByClaimID  map[string]*tally.Tally
	// byHistory holds the claims of each original claim ID, in queue order.
	byHistory map[string][]*tally.Tally
}

// keyQueue holds the waitingCount claims of one client key and priority, in queue order.
type keyQueue struct {
	claims       []*tally.Tally
	waitingCount int
	claimBytes   uint64
}

// NewQueue returns an empty queue.
func NewQueue() *Queue {
	return &Queue{live: map[string]*keyQueue{}, bulk: map[string]*keyQueue{}, ByClaimID: map[string]*tally.Tally{}, byHistory: map[string][]*tally.Tally{}}
}

func (q *Queue) getQueues(isBulk bool) map[string]*keyQueue {
	if isBulk {
		return q.bulk
	}
	return q.live
}

// HasWaitingLiveClaim reports whether the admission queue has a claim that is not bulk.
func (q *Queue) HasWaitingLiveClaim() bool { return len(q.live) > 0 }

// FindOldestLiveIndex returns the queue index of the oldest waiting live claim, if there is one.
func (q *Queue) FindOldestLiveIndex() (queueIndex uint64, exists bool) {
	queueIndex = math.MaxUint64
	for _, queue := range q.live {
		queueIndex = min(queueIndex, queue.claims[0].AdmissionQueueEntry.QueueIndex)
	}
	return queueIndex, len(q.live) > 0
}

// GetWaitingCount returns the number of claims in the admission queue.
func (q *Queue) GetWaitingCount() int { return len(q.ByClaimID) }

// CountWaitingClaims returns the number of waiting live claims of each client key that has any.
func (q *Queue) CountWaitingClaims() map[string]int {
	counts := map[string]int{}
	for clientKey, queue := range q.live {
		counts[clientKey] = queue.waitingCount
	}
	return counts
}

// AddClaim appends a tally that has an AdmissionQueueEntry.
func (q *Queue) AddClaim(waiting *tally.Tally) {
	queues := q.getQueues(waiting.IsBulk)
	queue := queues[string(waiting.ClientKey)]
	if queue == nil {
		queue = &keyQueue{}
		queues[string(waiting.ClientKey)] = queue
	}
	queue.claims, queue.waitingCount = append(queue.claims, waiting), queue.waitingCount+1
	queue.claimBytes += uint64(waiting.ClaimBytes)
	q.claims = append(q.claims, waiting)
	q.ByClaimID[waiting.Facts.ID] = waiting
	q.byHistory[waiting.GetOriginalID()] = append(q.byHistory[waiting.GetOriginalID()], waiting)
}

// removeClaim requires the first waiting claim of a history.
func (q *Queue) removeClaim(waiting *tally.Tally) {
	waiting.AdmissionQueueEntry = nil
	delete(q.ByClaimID, waiting.Facts.ID)
	originalID := waiting.GetOriginalID()
	if q.byHistory[originalID] = trimDeparted(q.byHistory[originalID]); len(q.byHistory[originalID]) == 0 {
		delete(q.byHistory, originalID)
	}
	queues := q.getQueues(waiting.IsBulk)
	queue := queues[string(waiting.ClientKey)]
	queue.claimBytes -= uint64(waiting.ClaimBytes)
	if queue.claims, queue.waitingCount = trimDeparted(queue.claims), queue.waitingCount-1; queue.waitingCount == 0 {
		delete(queues, string(waiting.ClientKey))
	}
	q.claims = trimDeparted(q.claims)
}

// trimDeparted drops the claims at the front that have left the queue.
func trimDeparted(claims []*tally.Tally) []*tally.Tally {
	for len(claims) > 0 && claims[0].AdmissionQueueEntry == nil {
		claims[0], claims = nil, claims[1:]
	}
	return claims
}

// IterateClaims visits the waiting claims in queue order.
func (q *Queue) IterateClaims(yield func(*tally.Tally) bool) {
	for _, waiting := range q.claims {
		if waiting.AdmissionQueueEntry != nil && !yield(waiting) {
			return
		}
	}
}

// HasHistory reports whether a claim in the history of claimID is waiting.
func (q *Queue) HasHistory(claimID string) bool {
	return len(q.byHistory[claim.GetOriginalID(claimID)]) > 0
}

// extendClaimState adds the waiting claims of the history of claimID to state, and returns the last of them or nil.
func (q *Queue) extendClaimState(claimID string, state *histories.ClaimState) *tally.Tally {
	claims := q.byHistory[claim.GetOriginalID(claimID)]
	if len(claims) == 0 {
		return nil
	}
	if waiting := q.ByClaimID[claimID]; waiting != nil {
		state.Attempts = append(state.Attempts, &wire.AttemptState{ClaimDigest: waiting.ClaimDigest[:]})
	}
	last := claims[len(claims)-1]
	state.AdmittedCount += uint64(len(claims))
	state.HeadDigest, state.LastClaimDigest = last.HistoryHead, last.ClaimDigest[:]
	return last
}

// deriveHistoryContext returns the context of the amendment that follows the waiting claim previous.
func deriveHistoryContext(previous *tally.Tally, state histories.ClaimState) claim.HistoryContext {
	pinned := previous.Facts.History
	pinned.OwedCents, pinned.Previous = claimindex.GetExpectedCents(state.History), previous.Facts.GetSummary()
	if !previous.Facts.IsAmendment() {
		pinned.Original = pinned.Previous
	}
	return pinned
}

// deferRefusal replaces a refusal that may rest on a waiting claim, because that claim can still be rejected.
func (q *Queue) deferRefusal(refusal *wire.Receipt, facts *claim.Facts, source Source) *wire.Receipt {
	switch refusal.Status {
	case wire.AdmissionStatus_ADMISSION_STATUS_DUPLICATE:
		waiting := q.ByClaimID[facts.ID]
		if waiting == nil || waiting.Facts.Attempt != facts.Attempt {
			return refusal
		}
		if entry := waiting.AdmissionQueueEntry; entry.Session == source.Batch.Session && entry.BatchNumber == source.Batch.BatchNumber && waiting.SubmissionIndex == source.Index {
			return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_STILL_WAITING}
		}
	case wire.AdmissionStatus_ADMISSION_STATUS_CONTENT_CONFLICT, wire.AdmissionStatus_ADMISSION_STATUS_PREVIOUS_ATTEMPT_NOT_ABORTED,
		wire.AdmissionStatus_ADMISSION_STATUS_SUPERSEDED:
		if !q.HasHistory(facts.ID) {
			return refusal
		}
	default:
		return refusal
	}
	return &wire.Receipt{Status: wire.AdmissionStatus_ADMISSION_STATUS_LEDGER_FULL}
}
