package attempts

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/admission"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/core/ledger/claimindex"
	"github.com/lorvane/quorate/internal/core/ledger/policystore"
	"github.com/lorvane/quorate/internal/core/ledger/recordlog"
	"github.com/lorvane/quorate/internal/core/ledger/replicated"
	"github.com/lorvane/quorate/internal/core/ledger/tally"
	"github.com/lorvane/quorate/internal/protocol/decision"
)

// Reader answers as of the last commit. It must not be used while the ledger executes one.
type Reader struct {
	state    *replicated.State
	tallies  *tally.Set
	queue    *admission.Queue
	policies *policystore.Store
	log      *recordlog.Log
	index    *claimindex.Index
	auditLog *auditlog.Log
}

// NewReader returns a Reader that works on the given parts of a ledger.
func NewReader(
	state *replicated.State, tallies *tally.Set, queue *admission.Queue, policies *policystore.Store, log *recordlog.Log,
	index *claimindex.Index, auditLog *auditlog.Log,
) *Reader {
	return &Reader{
		state: state, tallies: tallies, queue: queue, policies: policies, log: log, index: index, auditLog: auditLog,
	}
}

// GetEnqueuedCount returns the number of claims that have ever joined the admission queue.
func (r *Reader) GetEnqueuedCount() uint64 { return r.state.EnqueuedCount }

// HasPendingReviews reports whether further commits would review open commits without any further item.
func (r *Reader) HasPendingReviews() bool {
	return r.state.ReviewCursor != nil || claimindex.IsCursorBehind(r.state.DeadlineCursor, r.state.OrderingMs)
}

// GetFirstUndecidedIndex returns the lowest admission index of an attempt without an outcome, or the
// admission count if every attempt has one.
func (r *Reader) GetFirstUndecidedIndex() uint64 { return r.tallies.GetFirstUndecidedIndex() }

// GetOpenCount returns the number of open tallies, decided or not.
func (r *Reader) GetOpenCount() int { return r.tallies.GetOpenCount() }

// IsOpen reports whether the tally of subject still takes votes.
func (r *Reader) IsOpen(subject claim.Digest) bool { return r.tallies.FindBySubject(subject) != nil }

// NeedsVote reports whether a first ballot of replica on subject would count.
func (r *Reader) NeedsVote(subject claim.Digest, replica int) bool {
	return r.GetNeededOrdinal(subject, replica) == decision.FirstOrdinal
}

// GetNeededOrdinal returns the ordinal of the ballot of replica that would count on subject, or 0.
func (r *Reader) GetNeededOrdinal(subject claim.Digest, replica int) uint32 {
	open := r.tallies.FindBySubject(subject)
	if open == nil || r.state.IsExcluded(replica) || !r.state.Membership.GetVoters().Contains(replica) {
		return 0
	}
	return open.GetNeededOrdinal(replica)
}

// GetOldestOpenIndex returns the lowest admission index of an open tally, if there is one.
func (r *Reader) GetOldestOpenIndex() (uint64, bool) {
	if oldest := r.tallies.GetOldest(); oldest != nil {
		return oldest.AdmissionIndex, true
	}
	return 0, false
}

// GetUndecidedCount returns the number of admitted attempts that have no record yet.
func (r *Reader) GetUndecidedCount() int { return r.tallies.GetUndecidedCount() }

// GetWaitingCount returns the number of claims in the admission queue.
func (r *Reader) GetWaitingCount() int { return r.queue.GetWaitingCount() }

// FindOldestLiveIndex returns the queue index of the oldest waiting live claim, if there is one.
func (r *Reader) FindOldestLiveIndex() (queueIndex uint64, exists bool) {
	return r.queue.FindOldestLiveIndex()
}

// HasWaitingLiveClaim reports whether the admission queue has a claim that is not bulk.
func (r *Reader) HasWaitingLiveClaim() bool { return r.queue.HasWaitingLiveClaim() }

// CountWaitingClaims returns the number of waiting live claims of each client key that has any.
func (r *Reader) CountWaitingClaims() map[string]int { return r.queue.CountWaitingClaims() }
