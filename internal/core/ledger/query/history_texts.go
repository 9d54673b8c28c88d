package query

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/auditlog"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// HistoryTexts locates the texts of one history on a node.
type HistoryTexts struct {
	// EntryIndexes holds the audit log entries with its claims, its notes and its late votes, which repeat its facts.
	EntryIndexes []uint64
	Rationales   []RationaleLocation
	// FirstTime is not after the admission of the first attempt, and LastTime is the time of the newest record.
	FirstTime, LastTime time.Time
	// IsComplete is false if a corrupt entry may name further texts. So may the entries in a gap of the audit log.
	IsComplete bool
	// HasCorruptVote is true if a corrupt entry may name further rationales. It leaves IsComplete true.
	HasCorruptVote bool
}

// RationaleLocation is the part of a vote that names a model's reply.
type RationaleLocation struct {
	Author  int
	Segment uint64
	Digest  [32]byte
	Subject []byte
}

// LocateTexts reads only the records of the history of originalID, their tallies and their votes, and the entries at the start of a gap.
func (v *View) LocateTexts(originalID string) (*HistoryTexts, error) {
	recordIndexes, err := v.ListHistory(originalID, 1, math.MaxInt)
	if err != nil {
		return nil, err
	}
	texts := &HistoryTexts{IsComplete: true}
	if texts.EntryIndexes, err = v.auditLog.ListRejectedClaims(originalID); err != nil {
		return nil, err
	}
	indexesAtGaps, err := v.auditLog.SearchClaimsAtGaps(originalID)
	if err != nil {
		return nil, err
	}
	texts.EntryIndexes = append(texts.EntryIndexes, indexesAtGaps...)
	indexesWithoutTally := slices.Clone(texts.EntryIndexes)
	for _, recordIndex := range recordIndexes {
		if err := texts.checkReadError(v.locateRecordTexts(texts, recordIndex)); err != nil {
			return nil, err
		}
	}
	// An attempt that an accepted loss has discarded can have replies from before the first one with a record.
	for _, index := range indexesWithoutTally {
		timeMs, err := v.auditLog.ReadClaimTime(&wire.ItemLocation{ArchiveIndex: index})
		if errors.Is(err, kv.ErrUnreadableValue) {
			timeMs = 1 // The time is unknown, so any segment may hold a reply.
		} else if err := texts.checkReadError(err); err != nil {
			return nil, err
		}
		if timeMs > 0 && timeMs < texts.FirstTime.UnixMilli() {
			texts.FirstTime = time.UnixMilli(timeMs)
		}
	}
	return texts, nil
}

// checkReadError returns err only if it is a storage failure.
func (t *HistoryTexts) checkReadError(err error) error {
	if !errors.Is(err, auditlog.ErrNotStored) {
		return err
	}
	t.IsComplete = t.IsComplete && !errors.Is(err, kv.ErrUnreadableValue)
	return nil
}

func (v *View) locateRecordTexts(texts *HistoryTexts, recordIndex uint64) error {
	entry, err := v.log.ReadEntry(recordIndex)
	if err != nil {
		return err
	}
	// Only an attempt with a Timing can have replies of rules version 6.
	if texts.LastTime = entry.GetTime(); texts.FirstTime.IsZero() {
		if texts.FirstTime = texts.LastTime; entry.Decision != nil && entry.Decision.Timing != nil {
			texts.FirstTime = entry.Decision.Timing.AdmissionTime
		}
	}
	if entry.Decision == nil && !entry.Resolution.HasText() {
		return nil
	}
	// Late votes can outlive a tally that eviction or retention has deleted.
	stored, err := v.auditLog.ReadTally(recordIndex)
	if err == nil {
		texts.EntryIndexes = append(texts.EntryIndexes, stored.ClaimLocation.GetArchiveIndex())
	} else if err = texts.checkReadError(err); err != nil {
		return err
	}
	var lateVotes []*wire.TallyVote
	if entry.Decision != nil {
		lateVotes, err = v.auditLog.ReadLateVotes(v.auditHead, entry.Decision, recordIndex)
	}
	for _, location := range slices.Concat(stored.GetVotes(), lateVotes) {
		if slices.Contains(lateVotes, location) {
			texts.EntryIndexes = append(texts.EntryIndexes, location.ArchiveIndex)
		}
		vote, err := v.auditLog.ReadVote(location)
		if err != nil && !errors.Is(err, auditlog.ErrNotStored) {
			return err
		}
		texts.HasCorruptVote = texts.HasCorruptVote || errors.Is(err, kv.ErrUnreadableValue)
		if digest := vote.GetRationaleDigest(); len(digest) == len(RationaleLocation{}.Digest) {
			texts.Rationales = append(texts.Rationales, RationaleLocation{int(location.Replica), vote.RationaleSegment, [32]byte(digest), vote.Subject})
		}
	}
	return err
}
