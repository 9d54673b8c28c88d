package tally

import (
	"container/list"
	"crypto/sha256"
	"iter"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/rules"
	"github.com/lorvane/quorate/internal/protocol/block"
	"github.com/lorvane/quorate/internal/protocol/decision"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// Observer learns of each step in the life of a tally.
type Observer interface {
	RecordOpenedTally(opened *Tally)
	RecordEmittedTally(emitted *Tally)
	RecordClosedTally(closed *Tally)
}

// Set holds the open tallies in admission order, and indexes them. The indexes follow from the tallies.
// Its read-only methods and NewVote may run concurrently with each other.
type Set struct {
	observer    Observer
	interner    interner
	openTallies list.List
	indexes
}

type indexes struct {
	bySubject     map[claim.Digest]*Tally
	byRecordIndex map[uint64]*Tally
	// undecidedByIndex holds the tallies that have no outcome yet, by admission index. None of them
	// is below firstUndecidedIndex.
	undecidedByIndex    map[uint64]*Tally
	firstUndecidedIndex uint64
	// undecidedCountsByKey counts the tallies of pendingByClaimID for each client key.
	undecidedCountsByKey map[string]int
	// pendingByClaimID and pendingHistories hold the tallies that have no record yet.
	pendingByClaimID map[string]*Tally
	pendingHistories map[string]*PendingHistory
	// touched lists the tallies that the running commit must evaluate.
	touched []*Tally
}

// NewSet returns an empty set.
func NewSet(observer Observer) *Set {
	created := &Set{observer: observer}
	created.Clear()
	return created
}

// Clear removes all tallies without telling the observer.
func (s *Set) Clear() {
	s.openTallies.Init()
	s.indexes = indexes{
		bySubject: map[claim.Digest]*Tally{}, byRecordIndex: map[uint64]*Tally{}, undecidedByIndex: map[uint64]*Tally{},
		pendingByClaimID: map[string]*Tally{}, pendingHistories: map[string]*PendingHistory{}, undecidedCountsByKey: map[string]int{},
	}
}

// FindBySubject returns the open tally of subject, or nil.
func (s *Set) FindBySubject(subject claim.Digest) *Tally { return s.bySubject[subject] }

// FindByRecordIndex returns the open tally whose decision is at recordIndex, or nil.
func (s *Set) FindByRecordIndex(recordIndex uint64) *Tally { return s.byRecordIndex[recordIndex] }

// GetOpenCount returns the number of tallies, decided or not.
func (s *Set) GetOpenCount() int { return s.openTallies.Len() }

// GetFirstUndecidedIndex returns the result of the last AdvanceFirstUndecidedIndex.
func (s *Set) GetFirstUndecidedIndex() uint64 { return s.firstUndecidedIndex }

// HasUndecided reports whether a tally has no outcome yet.
func (s *Set) HasUndecided() bool { return len(s.undecidedByIndex) > 0 }

// IterateUndecided visits the tallies without an outcome whose admission index is in [first, end).
func (s *Set) IterateUndecided(first, end uint64) iter.Seq[*Tally] {
	return func(yield func(*Tally) bool) {
		for index := max(first, s.firstUndecidedIndex); index < end; index++ {
			if open := s.undecidedByIndex[index]; open != nil && !yield(open) {
				return
			}
		}
	}
}

// Touch schedules a tally for evaluation at the end of the commit.
func (s *Set) Touch(open *Tally) {
	if !open.isTouched {
		open.isTouched = true
		s.touched = append(s.touched, open)
	}
}

// Add opens a tally. Calls must be in admission order.
func (s *Set) Add(opened *Tally) {
	opened.element = s.openTallies.PushBack(opened)
	s.bySubject[opened.Subject] = opened
	opened.Published = &Published{
		ClaimLocation: opened.ClaimLocation, SubmissionIndex: opened.SubmissionIndex, HistoryContext: opened.HistoryContext,
	}
	opened.PublishBallots()
	s.observer.RecordOpenedTally(opened)
	if opened.Input == nil {
		s.undecidedByIndex[opened.AdmissionIndex] = opened
	}
	if opened.RecordIndex != nil {
		s.byRecordIndex[*opened.RecordIndex] = opened
		return
	}
	s.pendingByClaimID[opened.Facts.ID] = opened
	s.addUndecidedCount(opened.ClientKey, 1)
	queue := s.pendingHistories[opened.GetOriginalID()]
	if queue == nil {
		queue = &PendingHistory{First: opened}
		s.pendingHistories[opened.GetOriginalID()] = queue
	} else {
		queue.Last.nextInHistory = opened
	}
	queue.Last = opened
	queue.length++
}

// AdvanceFirstUndecidedIndex finds the lowest admission index without an outcome, which is admissionCount if there is none.
func (s *Set) AdvanceFirstUndecidedIndex(admissionCount uint64) {
	oldestIndex := admissionCount
	if oldest := s.GetOldest(); oldest != nil {
		oldestIndex = oldest.AdmissionIndex
	}
	s.firstUndecidedIndex = max(s.firstUndecidedIndex, oldestIndex)
	for s.firstUndecidedIndex < admissionCount && s.undecidedByIndex[s.firstUndecidedIndex] == nil {
		s.firstUndecidedIndex++
	}
}

// Iterate visits the open tallies in admission order. The visitor must not close any.
func (s *Set) Iterate(yield func(*Tally) bool) {
	for element := s.openTallies.Front(); element != nil; element = element.Next() {
		if !yield(element.Value.(*Tally)) {
			return
		}
	}
}

// FindVotedTally returns the open tally that vote names with a valid ordinal and rules version, or nil.
func (s *Set) FindVotedTally(vote *wire.Vote) *Tally {
	if len(vote.GetSubject()) != len(claim.Digest{}) || vote.Ordinal != decision.FirstOrdinal && vote.Ordinal != decision.SecondOrdinal {
		return nil
	}
	if open := s.bySubject[claim.Digest(vote.Subject)]; open != nil && vote.RulesVersion == open.RulesVersion {
		return open
	}
	return nil
}

// NewVote converts the item at itemIndex of delivered. The caller sets ArchiveIndex once the vote counts.
func (s *Set) NewVote(delivered *block.Block, itemIndex int, vote *wire.Vote, itemDigest [sha256.Size]byte) Vote {
	form := decision.ParseForm(vote)
	return Vote{
		Labels:      s.interner.internLabels(vote, rules.GetNearestDefinition(vote.RulesVersion).Calibration.MaxPromptVersionBytes),
		PayoutCents: form.PayoutCents, verdict: form.Verdict, itemIndex: uint32(itemIndex), ItemDigest: itemDigest,
		Replica: uint8(delivered.Author), Incarnation: delivered.Incarnation, IsSecond: vote.Ordinal == decision.SecondOrdinal,
	}
}

// GetTouched returns the tallies that Touch has scheduled since the last TakeTouched.
func (s *Set) GetTouched() []*Tally { return s.touched }

// TakeTouched returns the result of GetTouched and empties the list.
func (s *Set) TakeTouched() []*Tally {
	touched := s.touched
	for _, open := range touched {
		open.isTouched = false
	}
	s.touched = nil
	return touched
}

// MarkDecided takes a tally that has got its outcome.
func (s *Set) MarkDecided(decided *Tally) { delete(s.undecidedByIndex, decided.AdmissionIndex) }

// Close removes a tally that has its record, and returns the tallies around it.
func (s *Set) Close(closing *Tally) Neighbors {
	neighbors := Neighbors{closing.element.Prev(), closing.element.Next(), s.openTallies.Len() - 1}
	s.openTallies.Remove(closing.element)
	closing.element = nil
	delete(s.bySubject, closing.Subject)
	delete(s.byRecordIndex, *closing.RecordIndex)
	s.observer.RecordClosedTally(closing)
	return neighbors
}

// GetOldest returns the tally with the lowest admission index, or nil.
func (s *Set) GetOldest() *Tally { return getTally(s.openTallies.Front()) }

// GetNext returns the open tally that was admitted after t, or nil.
func (t *Tally) GetNext() *Tally { return getTally(t.element.Next()) }

func getTally(element *list.Element) *Tally {
	if element == nil {
		return nil
	}
	return element.Value.(*Tally)
}
