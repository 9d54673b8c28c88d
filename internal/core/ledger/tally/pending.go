package tally

// PendingHistory is the queue, in admission order, of one history's tallies that have no record.
type PendingHistory struct {
	First, Last *Tally
	length      uint64
}

// PendingSummary describes a PendingHistory. It is zero for an absent one.
type PendingSummary struct {
	Length                uint64
	Head, LastClaimDigest []byte
}

// GetSummary accepts a nil history.
func (h *PendingHistory) GetSummary() PendingSummary {
	if h == nil {
		return PendingSummary{}
	}
	return PendingSummary{h.length, h.Last.HistoryHead, h.Last.ClaimDigest[:]}
}

// GetPendingDigest returns the claim digest of the attempt of claimID that has no record, or nil.
func (s *Set) GetPendingDigest(claimID string) []byte {
	if pending := s.pendingByClaimID[claimID]; pending != nil {
		return pending.ClaimDigest[:]
	}
	return nil
}

// GetUndecidedCount returns the number of admitted attempts that have no record yet.
func (s *Set) GetUndecidedCount() int { return len(s.pendingByClaimID) }

func (s *Set) addUndecidedCount(clientKey []byte, change int) {
	key := string(clientKey)
	if s.undecidedCountsByKey[key] += change; s.undecidedCountsByKey[key] == 0 {
		delete(s.undecidedCountsByKey, key)
	}
}

// CountUndecidedByKey returns the share of clientKey in GetUndecidedCount, and the largest share of any key.
func (s *Set) CountUndecidedByKey(clientKey string) (count, maxCount int) {
	for _, other := range s.undecidedCountsByKey {
		maxCount = max(maxCount, other)
	}
	return s.undecidedCountsByKey[clientKey], maxCount
}

// FindPending returns the tally of claimID that has no record yet, or nil.
func (s *Set) FindPending(claimID string) *Tally { return s.pendingByClaimID[claimID] }

// FindPendingHistory returns nil if every tally of the history of originalID has its record.
func (s *Set) FindPendingHistory(originalID string) *PendingHistory {
	return s.pendingHistories[originalID]
}

// HasPendingPredecessor reports whether an earlier tally in the history of pending has no record either.
func (s *Set) HasPendingPredecessor(pending *Tally) bool {
	return s.pendingHistories[pending.GetOriginalID()].First != pending
}

// MarkEmitted takes the first pending tally of a history, whose decision is now the record at recordIndex.
func (s *Set) MarkEmitted(emitted *Tally, recordIndex uint64) {
	s.addUndecidedCount(emitted.ClientKey, -1)
	emitted.ClientKey, emitted.TokenName = nil, ""
	emitted.Pending, emitted.HistoryHead, emitted.RecordIndex = nil, nil, &recordIndex
	s.byRecordIndex[recordIndex] = emitted
	delete(s.pendingByClaimID, emitted.Facts.ID)
	queue := s.pendingHistories[emitted.GetOriginalID()]
	queue.First, emitted.nextInHistory = emitted.nextInHistory, nil
	if queue.length--; queue.First == nil {
		delete(s.pendingHistories, emitted.GetOriginalID())
	}
	s.observer.RecordEmittedTally(emitted)
}
