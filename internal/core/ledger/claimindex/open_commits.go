package claimindex

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// A commit is open while late ballots or waivers can finalize it. It is either waiting, or in the review queue. This file
// derives the rows of the open commits from the records, so their number affects neither memory nor snapshots.

func buildDeadlineKey(deadlineMs int64, recordIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(rowstore.BuildIndexKey(rowstore.PrefixDeadline, uint64(deadlineMs)), recordIndex)
}

// readOpenCommit returns nil unless the decision at recordIndex is an open commit or an open abort.
func readOpenCommit(rows rowOverlay, recordIndex uint64) (*wire.OpenCommitRow, error) {
	value, err := rows.getRow(rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, recordIndex))
	if err != nil || value == nil {
		return nil, err
	}
	row := &wire.OpenCommitRow{}
	if err := row.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("decode the row of open commit %d: %w", recordIndex, err)
	}
	return row, nil
}

func (x *Index) insertOpenCommit(recordIndex uint64, row *wire.OpenCommitRow) {
	x.openCommits.putRow(rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, recordIndex), wire.Encode(row))
	if row.ReleaseDeadlineMs != 0 {
		x.openCommits.putRow(buildDeadlineKey(row.ReleaseDeadlineMs, recordIndex), []byte{})
	}
	x.addToTotals(row, 1)
}

// removeOpenCommit returns the row that it has removed, which must exist.
func (x *Index) removeOpenCommit(recordIndex uint64) (*wire.OpenCommitRow, error) {
	row, err := readOpenCommit(x.openCommits, recordIndex)
	if row == nil {
		return nil, cmp.Or(err, fmt.Errorf("the store lacks the row of open commit %d", recordIndex))
	}
	x.openCommits.putRow(rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, recordIndex), nil)
	if row.ReleaseDeadlineMs != 0 {
		x.openCommits.putRow(buildDeadlineKey(row.ReleaseDeadlineMs, recordIndex), nil)
	}
	x.addToTotals(row, -1)
	x.changedCommits = append(x.changedCommits, recordIndex)
	return row, nil
}

// indexOpenCommits applies a record of history to the open commits. It must precede the other changes of that row.
func (x *Index) indexOpenCommits(entry record.Entry, recordIndex uint64, row, history *wire.ClaimRow) error {
	switch {
	case entry.Finalization != nil:
		return x.indexFinalization(entry.Finalization, recordIndex, row, history)
	case entry.Resolution != nil:
		return x.closeOpenCommits(claim.GetOriginalID(entry.Resolution.ClaimID), recordIndex, history)
	case entry.Decision != nil:
		return x.indexDecision(entry.Decision, recordIndex, history)
	}
	return nil
}

// newOpenRow returns the part of the row of decided that commits and aborts have in common.
func newOpenRow(decided *claim.Decision) *wire.OpenCommitRow {
	return &wire.OpenCommitRow{
		MissingMask: uint64(replicaset.New(decided.Ballots.Missing...)),
		Subject:     decided.Ballots.Subject[:], PolicyDigest: decided.PolicyDigest[:], RulesVersion: decided.RulesVersion,
	}
}

func (x *Index) indexDecision(decided *claim.Decision, recordIndex uint64, history *wire.ClaimRow) error {
	abortIndexes, err := x.indexOpenAborts(decided, recordIndex, history)
	if err != nil {
		return err
	}
	if ballots := decided.Ballots; decided.IsOpen() {
		row := newOpenRow(decided)
		row.IsWaiting, row.ReleaseDeadlineMs = decided.Hold == claim.AwaitingBallots, ballots.ReleaseDeadlineMilliseconds
		row.DissenterMask, row.AbstainerMask = uint64(replicaset.New(ballots.Dissenters...)), uint64(replicaset.New(ballots.Abstainers...))
		row.AbortRecordIndexes, row.MissingEarlierMask = abortIndexes, uint64(replicaset.New(ballots.MissingEarlier...))
		if row.Cents = *cmp.Or(decided.PayoutCents, decided.SuggestedCents, new(int64)); decided.KeepsAllBallots() {
			row.PriorCents = GetExpectedCents(history)
		}
		x.insertOpenCommit(recordIndex, row)
		if history.FirstOpenSequence = cmp.Or(history.FirstOpenSequence, decided.Sequence); row.IsWaiting {
			x.startWait(claim.GetOriginalID(decided.ClaimID), recordIndex, row, history)
			return nil
		}
	}
	if history.FirstOpenSequence != 0 {
		history.QueueSequence = decided.Sequence
	}
	return nil
}

// IndexLateBallots adds ballots to the rows of their open commits and aborts.
func (x *Index) IndexLateBallots(ballots []record.LateBallot) error {
	for _, ballot := range ballots {
		row, err := x.removeOpenCommit(ballot.DecisionIndex)
		if err != nil {
			return err
		}
		row.MissingMask &^= 1 << ballot.Replica
		row.LateBallots = append(row.LateBallots, &wire.TallyVote{
			Replica: uint32(ballot.Replica), Verdict: uint32(ballot.Answer.Verdict), PayoutCents: ballot.Answer.PayoutCents, ReasonCodes: ballot.Answer.ReasonCodes,
		})
		if x.insertOpenCommit(ballot.DecisionIndex, row); row.RetryRecordIndex != nil {
			if err := x.updateMissingEarlier(*row.RetryRecordIndex); err != nil {
				return err
			}
		}
	}
	return nil
}

func (x *Index) indexFinalization(finalized *record.Finalization, recordIndex uint64, row, history *wire.ClaimRow) error {
	decisionIndex := row.Attempts[len(row.Attempts)-1].RecordIndex
	open, err := x.removeOpenCommit(decisionIndex)
	if err != nil {
		return err
	}
	if !HasLaterQueueCause(history, finalized.DecisionSequence) {
		history.QueueSequence = finalized.DecisionSequence
	}
	if open.IsWaiting {
		if err := x.advanceWait(finalized, recordIndex, decisionIndex, open, history); err != nil {
			return err
		}
	}
	if !finalized.Open {
		return x.closeAborts(open.AbortRecordIndexes)
	}
	open.IsWaiting, open.DissenterMask, open.AbstainerMask = false, 0, uint64(replicaset.New(finalized.Abstainers...))
	for _, dissent := range finalized.Dissents {
		open.DissenterMask |= 1 << dissent.Replica
	}
	x.insertOpenCommit(decisionIndex, open)
	return nil
}

// FindNextOpenCommit returns the record index of the first open commit of history after the finalized one, or nil.
func (x *Index) FindNextOpenCommit(finalized *record.Finalization, history *wire.ClaimRow) (nextIndex *uint64, err error) {
	err = x.visitOpenCommits(claim.GetOriginalID(finalized.ClaimID), history, finalized.DecisionSequence+1, func(recordIndex uint64) (isDone bool, err error) {
		nextIndex = &recordIndex
		return true, nil
	})
	return nextIndex, err
}

// closeOpenCommits applies the resolution at recordIndex, which ends every wait of its history.
func (x *Index) closeOpenCommits(originalID string, recordIndex uint64, history *wire.ClaimRow) error {
	firstSequence, abortIndexes := history.FirstOpenSequence, history.OpenAbortRecordIndexes
	history.OpenAbortRecordIndexes = nil
	if err := x.closeAborts(abortIndexes); err != nil || firstSequence == 0 {
		return err
	}
	history.FirstOpenSequence, history.QueueSequence, history.WaitingCount, history.FirstWaitingRecordIndex, history.WaitingCents = 0, 0, 0, 0, 0
	return x.visitOpenCommits(originalID, history, firstSequence, func(decisionIndex uint64) (isDone bool, err error) {
		closed, err := x.removeOpenCommit(decisionIndex)
		if err != nil {
			return false, err
		}
		if closed.IsWaiting {
			x.endWait(originalID, recordIndex, decisionIndex, closed)
		}
		return false, x.closeAborts(closed.AbortRecordIndexes)
	})
}

// visitOpenCommits visits the record index of each open commit of a history from firstSequence on, until visit is done.
func (x *Index) visitOpenCommits(originalID string, history *wire.ClaimRow, firstSequence uint64, visit func(uint64) (isDone bool, err error)) error {
	if err := x.rows.CommitBatch(); err != nil {
		return err
	}
	const pageSize = 16
	for sequence := firstSequence; sequence <= history.DecidedCount; sequence += pageSize {
		indexes, err := listHistoryRecords(x.rows.Store, originalID, history, sequence, pageSize)
		if err != nil {
			return err
		}
		for _, recordIndex := range indexes {
			row, err := readOpenCommit(x.openCommits, recordIndex)
			isDone := false
			if row != nil && !row.IsAbort {
				isDone, err = visit(recordIndex)
			}
			if isDone || err != nil {
				return err
			}
		}
	}
	return nil
}

// HasLaterQueueCause reports whether history is in the review queue because of a decision after decisionSequence.
func HasLaterQueueCause(history *wire.ClaimRow, decisionSequence uint64) bool {
	return history.QueueCause != "" && history.QueueSequence > decisionSequence
}

// ReadOpenCommit returns nil unless the decision at recordIndex is an open commit or an open abort.
func (x *Index) ReadOpenCommit(recordIndex uint64) (*wire.OpenCommitRow, error) {
	return readOpenCommit(x.openCommits, recordIndex)
}

// RetainOpenCommit takes the unchanged result of ReadOpenCommit for a row that is about to change, and spares the store its further reads.
func (x *Index) RetainOpenCommit(recordIndex uint64, row *wire.OpenCommitRow) {
	x.openCommits.putRow(rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, recordIndex), wire.Encode(row))
}

// ListOpenCommits returns the record indexes of up to maxCount open commits and aborts from firstIndex on.
func (x *Index) ListOpenCommits(firstIndex uint64, maxCount int) ([]uint64, error) {
	keys, err := x.openCommits.listKeys(rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, firstIndex), []byte{rowstore.PrefixOpenCommit + 1}, maxCount)
	return parseRecordIndexes(keys), err
}

// ListOpenRange implements recordlog.OpenLister.
func (x *Index) ListOpenRange(firstIndex, endIndex uint64) ([]uint64, error) {
	lower, upper := rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, firstIndex), rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, endIndex)
	keys, err := x.openCommits.listKeys(lower, upper, int(endIndex-firstIndex))
	return parseRecordIndexes(keys), err
}

// ListTimedOutCommits returns up to maxCount open commits whose release deadline is at most timeMs. It continues
// at cursor, which is nil or an earlier nextCursor.
func (x *Index) ListTimedOutCommits(cursor []byte, timeMs int64, maxCount int) (recordIndexes []uint64, nextCursor []byte, err error) {
	if cursor == nil {
		cursor = []byte{rowstore.PrefixDeadline}
	}
	nextCursor = buildDeadlineKey(timeMs+1, 0)
	keys, err := x.openCommits.listKeys(cursor, nextCursor, maxCount+1)
	if len(keys) > maxCount {
		keys, nextCursor = keys[:maxCount], keys[maxCount]
	}
	return parseRecordIndexes(keys), nextCursor, err
}

// IsCursorBehind reports whether ListTimedOutCommits has returned cursor before it reached timeMs.
func IsCursorBehind(cursor []byte, timeMs int64) bool {
	return cursor != nil && !slices.Equal(cursor, buildDeadlineKey(timeMs+1, 0))
}

// parseRecordIndexes takes keys of open commits or of their deadlines.
func parseRecordIndexes(keys [][]byte) (recordIndexes []uint64) {
	for _, key := range keys {
		recordIndexes = append(recordIndexes, binary.BigEndian.Uint64(key[len(key)-8:]))
	}
	return recordIndexes
}

// TakeChangedCommits returns the record indexes of the open commits that have changed or closed since its last call.
func (x *Index) TakeChangedCommits() (recordIndexes []uint64) {
	recordIndexes, x.changedCommits = x.changedCommits, nil
	return recordIndexes
}
