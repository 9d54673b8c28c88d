package claimindex

import (
	"encoding/binary"
	"math"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// This file derives what waits in a history. Its waiting commits leave in order, and rows that sort by payout give the highest of the rest.

// GetExpectedCents returns the total of history, which may be nil, once its waiting commits have taken effect. An
// outage thus changes no input of an amendment, which is held in any case if one of them does not take effect.
func GetExpectedCents(history *wire.ClaimRow) int64 {
	return max(history.GetAwardedCents(), history.GetWaitingCents())
}

func buildPayoutKey(originalID string, cents int64, recordIndex uint64) []byte {
	key := append(rowstore.BuildNameKey(rowstore.PrefixWaitingPayout, originalID), 0)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, ^uint64(cents)), recordIndex)
}

// hasPayoutKey is false for the commits that an earlier release may have indexed.
func hasPayoutKey(row *wire.OpenCommitRow) bool {
	return row.RulesVersion >= claim.AllBallotsRulesVersion
}

func (x *Index) startWait(originalID string, decisionIndex uint64, row *wire.OpenCommitRow, history *wire.ClaimRow) {
	if history.WaitingCount++; history.WaitingCount == 1 {
		history.FirstWaitingRecordIndex = decisionIndex
	}
	if history.WaitingCents = max(history.WaitingCents, row.Cents); hasPayoutKey(row) {
		x.openCommits.putRow(buildPayoutKey(originalID, row.Cents, decisionIndex), []byte{})
	}
	x.reviewQueueJournal.addChange(waitingCause, decisionIndex, decisionIndex)
}

// endWait removes the rows of startWait for the record at recordIndex. It leaves the row of the history.
func (x *Index) endWait(originalID string, recordIndex, decisionIndex uint64, row *wire.OpenCommitRow) {
	if hasPayoutKey(row) {
		x.openCommits.putRow(buildPayoutKey(originalID, row.Cents, decisionIndex), nil)
	}
	x.reviewQueueJournal.addChange(waitingCause, decisionIndex, recordIndex)
}

// advanceWait applies finalized, the record at recordIndex, to the first waiting commit of history.
func (x *Index) advanceWait(finalized *record.Finalization, recordIndex, decisionIndex uint64, row *wire.OpenCommitRow, history *wire.ClaimRow) error {
	originalID := claim.GetOriginalID(finalized.ClaimID)
	x.endWait(originalID, recordIndex, decisionIndex, row)
	if history.WaitingCount, history.FirstWaitingRecordIndex = history.WaitingCount-1, 0; history.WaitingCount == 0 {
		history.WaitingCents = 0
		return nil
	}
	nextIndex, err := x.FindNextOpenCommit(finalized, history)
	if nextIndex == nil {
		return err
	}
	history.FirstWaitingRecordIndex = *nextIndex
	next, err := x.ReadOpenCommit(*nextIndex)
	if err != nil || !hasPayoutKey(next) {
		return err
	}
	// The search starts at the previous maximum, so that it passes no deleted row twice.
	keys, err := x.openCommits.listKeys(buildPayoutKey(originalID, history.WaitingCents, *nextIndex), buildPayoutKey(originalID, 0, math.MaxUint64), 1)
	for _, key := range keys {
		history.WaitingCents = int64(^binary.BigEndian.Uint64(key[len(key)-16:]))
	}
	return err
}
