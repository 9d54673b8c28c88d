package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/kv"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/signing"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// indexRecord updates every row that is derived from the log. Execution, state transfer and
// RebuildRows all call it, for each record in order, so the rows follow from the records alone.
func (l *Ledger) indexRecord(entry record.Entry, recordIndex uint64) error {
	switch {
	case entry.Decision != nil || entry.Resolution != nil || entry.LateDissent != nil || entry.Finalization != nil:
		return l.indexHistoryRecord(entry, recordIndex)
	case entry.LateBallots != nil:
		return l.indexLateBallots(entry.LateBallots.Ballots)
	case entry.Rules != nil:
		return checkRulesVersion(entry.Rules.Version)
	case entry.Admin != nil && entry.Admin.Applied && entry.Admin.Command.Action == record.ActionSetPolicy:
		policy, err := l.parsePolicy(entry.Admin.Command.Policy)
		if err != nil {
			return fmt.Errorf("record %d: %w", recordIndex, err)
		}
		return l.storePolicy(policy, recordIndex)
	}
	return nil
}

func (l *Ledger) indexHistoryRecord(entry record.Entry, recordIndex uint64) error {
	claimID, sequence, _ := entry.GetHistoryPosition()
	originalID := claim.GetOriginalID(claimID)
	history, err := l.editRow(originalID, sequence == 1)
	if err != nil {
		return err
	}
	if entry.LateDissent != nil {
		claimID = entry.LateDissent.ContestedClaimID
	}
	row := history
	if claimID != originalID {
		if row, err = l.editRow(claimID, entry.Decision != nil && entry.Decision.Attempt == 1); err != nil {
			return err
		}
	}
	if err := l.indexOpenCommits(entry, recordIndex, row, history); err != nil {
		return err
	}
	// A record gets its sequence row only once it is not the newest, so that a history of one
	// decision costs one row.
	if history.DecidedCount > 0 {
		l.rows.GetBatch().Put(rowstore.BuildSequenceKey(originalID, history.DecidedCount), rowstore.EncodeIndex(getNewestIndex(history)))
		l.queueJournal.addChange(history.QueueCause, getNewestIndex(history), recordIndex)
	}
	history.DecidedCount++
	history.QueueCause = entry.GetQueueCause()
	l.queueJournal.addChange(history.QueueCause, recordIndex, recordIndex)
	if cents, isSet := entry.GetAwardedCents(); isSet {
		history.AwardedCents = cents
	}
	// These two kinds leave the head, because pending attempts of the history have already extended it.
	if finalized := entry.Finalization; finalized != nil {
		row.FinalizationRecordIndex, history.LatestFinalizationRecordIndex = new(recordIndex), new(recordIndex)
		if finalized.Hold == "" {
			history.LatestCommitRecordIndex = new(recordIndex)
		}
		return nil
	} else if entry.LateDissent != nil {
		row.LateDissentRecordIndex, history.LatestLateDissentRecordIndex = new(recordIndex), new(recordIndex)
		return nil
	}
	var claimDigest claim.Digest
	if decided := entry.Decision; decided != nil {
		claimDigest = decided.ClaimDigest
		row.Attempts = append(row.Attempts, &wire.DecidedAttempt{ClaimDigest: bytes.Clone(claimDigest[:]), RecordIndex: recordIndex})
		if decided.IsDisagreement() {
			row.DisagreementCount++
		}
		history.LatestRecordIndex = recordIndex
		if row.Committed = decided.IsCommit(); row.Committed && decided.Hold == "" {
			history.LatestCommitRecordIndex = new(recordIndex)
		}
	} else {
		claimDigest = entry.Resolution.ClaimDigest
		row.ResolutionRecordIndex, history.LatestResolutionRecordIndex = new(recordIndex), new(recordIndex)
	}
	if claimID != originalID {
		history.AmendmentDigest = bytes.Clone(claimDigest[:])
	}
	head := signing.AdvanceHistoryHead(history.Head, claimDigest)
	history.Head = head[:]
	return nil
}

// getNewestIndex returns the index of the history's newest record.
func getNewestIndex(history *wire.ClaimRow) uint64 {
	return max(history.LatestRecordIndex, history.GetLatestResolutionRecordIndex(), history.GetLatestLateDissentRecordIndex(), history.GetLatestFinalizationRecordIndex())
}

// RebuildRows deletes the rows of the claims, sequences, queue and open commits, and derives them again from the log. It
// does not sync. After an interruption the store is usable only once RebuildRows has run again.
func (l *Ledger) RebuildRows() error {
	for _, prefix := range []byte{rowstore.PrefixClaim, rowstore.PrefixSequence, rowstore.PrefixReviewQueue, rowstore.PrefixOpenCommit, rowstore.PrefixDeadline} {
		l.rows.GetBatch().DeleteRange([]byte{prefix}, []byte{prefix + 1})
	}
	l.localState = newLocalState(l.store, l.membership.GetSize())
	clear(l.rows.Manifest.QueueLengths)
	for recordIndex := uint64(0); ; {
		if err := l.commitChangedRows(); err != nil || recordIndex == l.GetLogSize() {
			return err
		}
		records, err := l.log.GetReader().ReadRecords(recordIndex, l.GetLogSize()-recordIndex)
		if err != nil {
			return err
		}
		for _, encoded := range records {
			if err := l.indexEncodedRecord(encoded, recordIndex); err != nil {
				return err
			}
			recordIndex++
		}
	}
}

func (l *Ledger) indexEncodedRecord(encoded []byte, recordIndex uint64) error {
	entry, err := record.Decode(encoded)
	if err != nil {
		return fmt.Errorf("record %d: %w", recordIndex, err)
	}
	return l.indexRecord(entry, recordIndex)
}

// readRow returns nil if claimID has no record. The row of an overturn has a resolution and no attempt.
func (l *Ledger) readRow(claimID string) (*wire.ClaimRow, error) {
	if row := l.changedRows[claimID]; row != nil {
		return row, nil
	}
	return readStoredRow(l.store, claimID)
}

func readStoredRow(store kv.Store, claimID string) (*wire.ClaimRow, error) {
	value, err := store.Get(rowstore.BuildNameKey(rowstore.PrefixClaim, claimID))
	if err != nil || value == nil {
		return nil, err
	}
	row := &wire.ClaimRow{}
	if err := row.UnmarshalVTUnsafe(value); err != nil || len(row.Attempts) == 0 && row.ResolutionRecordIndex == nil {
		return nil, fmt.Errorf("the stored row of claim %q is corrupt", claimID)
	}
	return row, nil
}

// editRow returns the row of claimID, and schedules it to be written with the next snapshot. The
// caller sets isAbsent to skip the read when it knows that there is no row.
func (l *Ledger) editRow(claimID string, isAbsent bool) (row *wire.ClaimRow, err error) {
	if !isAbsent {
		if row, err = l.readRow(claimID); err != nil {
			return nil, err
		}
	}
	// A view may hold the previous row.
	row = cmp.Or(proto.CloneOf(row), &wire.ClaimRow{})
	l.publisher.recordChangedClaim(claimID)
	l.changedRows[claimID] = row
	return row, nil
}

// commitChangedRows stores the changed rows together with the manifest, which must name the
// current log size.
func (l *Ledger) commitChangedRows() error {
	for _, claimID := range slices.Sorted(maps.Keys(l.changedRows)) {
		l.rows.GetBatch().Put(rowstore.BuildNameKey(rowstore.PrefixClaim, claimID), wire.Encode(l.changedRows[claimID]))
	}
	clear(l.changedRows)
	l.writeQueueChanges()
	l.openCommits.flushChanges(l.rows.GetBatch())
	l.rows.Manifest.OpenCommitTotals, l.changedCommits = proto.CloneOf(l.openCommitTotals), nil
	l.publisher.invalidateRows()
	return l.rows.CommitWithManifest()
}
