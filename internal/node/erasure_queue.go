package node

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/node/rationale/repair"
)

// erasureQueue holds what this process knows of the erasures that its store lists as pending. It is safe for concurrent use.
type erasureQueue struct {
	mutex sync.Mutex
	// attempts holds the last attempt at each erasure, by record index.
	attempts     map[uint64]erasureAttempt
	attemptCount uint64
}

type erasureAttempt struct {
	// sequence is 0 if there has been no attempt.
	sequence uint64
	// err is nil if a learner has completed the erasure. It stays in the store, because a promoted learner can rebuild
	// a shard from voters that have not rewritten theirs yet.
	err error
}

// stalledErasureError is an errErasurePostponed whose only causes are rationale.StalledErasureErrors.
type stalledErasureError struct {
	error
	repair.Unresolved
}

func (e stalledErasureError) Unwrap() error { return e.error }

// pendingErasure is an erasure with its last attempt.
type pendingErasure struct {
	claimindex.Erasure
	erasureAttempt
}

// listPending returns first the erasures without an attempt, and then the others from the least recent attempt.
func (q *erasureQueue) listPending(store kv.Store, isVoter bool) (pending []pendingErasure, err error) {
	erasures, err := claimindex.ListPendingErasures(store, 0, math.MaxInt)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, erasure := range erasures {
		if attempt, exists := q.attempts[erasure.RecordIndex]; !exists || attempt.err != nil {
			pending = append(pending, pendingErasure{erasure, attempt})
		} else if isVoter {
			pending = append(pending, pendingErasure{Erasure: erasure})
		}
	}
	slices.SortStableFunc(pending, func(a, b pendingErasure) int { return cmp.Compare(a.sequence, b.sequence) })
	return pending, err
}

func (q *erasureQueue) recordAttempt(erasure claimindex.Erasure, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.attempts == nil {
		q.attempts = map[uint64]erasureAttempt{}
	}
	q.attemptCount++
	q.attempts[erasure.RecordIndex] = erasureAttempt{q.attemptCount, err}
}

// completeErasure requires that no file holds a text of erasure. wasVoter is the role of the node before it removed them.
func (q *erasureQueue) completeErasure(store kv.Store, erasure claimindex.Erasure, wasVoter bool) error {
	if !wasVoter {
		q.recordAttempt(erasure, nil)
		return nil
	}
	if err := claimindex.CompleteErasure(store, erasure); err != nil {
		return err
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.attempts, erasure.RecordIndex)
	return nil
}

// mergeStalledErasures returns the segments on which pending are stalled, and false if one of them is not stalled.
func mergeStalledErasures(pending []pendingErasure) (merged repair.Unresolved, areAllStalled bool) {
	for _, erasure := range pending {
		stalled, isStalled := errors.AsType[stalledErasureError](erasure.err)
		if !isStalled {
			return merged, false
		}
		merged.Merge(stalled.Unresolved)
	}
	return merged, true
}
