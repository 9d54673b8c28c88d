package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/core/ledger/rowstore"
	"github.com/lorvane/quorate/internal/protocol/replicaset"
	"github.com/lorvane/quorate/internal/protocol/wire"
	"github.com/lorvane/quorate/record"
)

// A commit is open while late ballots or waivers can finalize it. It is either waiting, or in the queue. This file
// derives the rows of the open commits from the records, so their number affects neither memory nor snapshots.

func buildDeadlineKey(deadlineMs int64, recordIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(rowstore.BuildIndexKey(rowstore.PrefixDeadline, uint64(deadlineMs)), recordIndex)
}

// parseRecordIndex takes the key of an open commit or of its deadline.
func parseRecordIndex(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// readOpenCommit returns nil unless the decision at recordIndex is an open commit.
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

// listOpenCommits returns the keys of up to maxCount open commits from firstIndex on.
func (l *Ledger) listOpenCommits(firstIndex uint64, maxCount int) ([][]byte, error) {
	return l.openCommits.listKeys(rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, firstIndex), []byte{rowstore.PrefixOpenCommit + 1}, maxCount)
}

func (l *Ledger) insertOpenCommit(recordIndex uint64, row *wire.OpenCommitRow) {
	l.openCommits.putRow(rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, recordIndex), wire.Encode(row))
	if row.ReleaseDeadlineMs != 0 {
		l.openCommits.putRow(buildDeadlineKey(row.ReleaseDeadlineMs, recordIndex), []byte{})
	}
	l.addToTotals(row, 1)
}

// removeOpenCommit returns the row that it has removed, which must exist.
func (l *Ledger) removeOpenCommit(recordIndex uint64) (*wire.OpenCommitRow, error) {
	row, err := readOpenCommit(l.openCommits, recordIndex)
	if row == nil {
		return nil, cmp.Or(err, fmt.Errorf("the store lacks the row of open commit %d", recordIndex))
	}
	l.openCommits.putRow(rowstore.BuildIndexKey(rowstore.PrefixOpenCommit, recordIndex), nil)
	if row.ReleaseDeadlineMs != 0 {
		l.openCommits.putRow(buildDeadlineKey(row.ReleaseDeadlineMs, recordIndex), nil)
	}
	l.addToTotals(row, -1)
	l.changedCommits = append(l.changedCommits, recordIndex)
	return row, nil
}

func (l *Ledger) addToTotals(row *wire.OpenCommitRow, sign int64) {
	totals := l.openCommitTotals
	addTo := func(total *wire.CommitTotal) { total.Count, total.Cents = total.Count+sign, total.Cents+sign*row.Cents }
	if row.IsWaiting {
		addTo(totals.Waiting)
		for replica := range replicaset.Set(row.MissingMask).All() {
			addTo(totals.Awaited[replica])
		}
	}
	for replica := range replicaset.Set(row.DissenterMask).All() {
		addTo(totals.Held[replica])
	}
}

func newOpenCommitTotals(replicaCount int) *wire.OpenCommitTotals {
	totals := &wire.OpenCommitTotals{Waiting: &wire.CommitTotal{}}
	for range replicaCount {
		totals.Awaited, totals.Held = append(totals.Awaited, &wire.CommitTotal{}), append(totals.Held, &wire.CommitTotal{})
	}
	return totals
}

// indexOpenCommits applies a record of history to the open commits. It must precede the other changes of that row.
func (l *Ledger) indexOpenCommits(entry record.Entry, recordIndex uint64, row, history *wire.ClaimRow) error {
	switch {
	case entry.Finalization != nil:
		return l.indexFinalization(entry.Finalization, recordIndex, row, history)
	case entry.Resolution != nil && history.FirstOpenSequence != 0:
		return l.closeOpenCommits(claim.GetOriginalID(entry.Resolution.ClaimID), recordIndex, history)
	case entry.Decision != nil:
		l.indexDecision(entry.Decision, recordIndex, history)
	}
	return nil
}

func (l *Ledger) indexDecision(decided *claim.Decision, recordIndex uint64, history *wire.ClaimRow) {
	isWaiting := decided.Hold == claim.AwaitingBallots
	if ballots := decided.Ballots; decided.IsOpen() {
		l.insertOpenCommit(recordIndex, &wire.OpenCommitRow{
			IsWaiting: isWaiting, MissingMask: uint64(replicaset.New(ballots.Missing...)), DissenterMask: uint64(replicaset.New(ballots.Dissenters...)),
			Cents: *cmp.Or(decided.PayoutCents, decided.SuggestedCents, new(int64)), ReleaseDeadlineMs: ballots.ReleaseDeadlineMilliseconds,
			Subject: ballots.Subject[:], PolicyDigest: decided.PolicyDigest[:], RulesVersion: decided.RulesVersion,
		})
		history.FirstOpenSequence = cmp.Or(history.FirstOpenSequence, decided.Sequence)
	}
	if isWaiting {
		if history.WaitingCount++; history.WaitingCount == 1 {
			history.FirstWaitingRecordIndex = recordIndex
		}
		history.WaitingCents = max(history.WaitingCents, decided.GetForm().PayoutCents)
		l.queueJournal.addChange(waitingCause, recordIndex, recordIndex)
	} else if history.FirstOpenSequence != 0 {
		history.QueueSequence = decided.Sequence
	}
}

func (l *Ledger) indexLateBallots(ballots []record.LateBallot) error {
	for _, ballot := range ballots {
		row, err := l.removeOpenCommit(ballot.DecisionIndex)
		if err != nil {
			return err
		}
		row.MissingMask &^= 1 << ballot.Replica
		row.LateBallots = append(row.LateBallots, &wire.TallyVote{
			Replica: uint32(ballot.Replica), Verdict: uint32(ballot.Answer.Verdict), PayoutCents: ballot.Answer.PayoutCents, ReasonCodes: ballot.Answer.ReasonCodes,
		})
		l.insertOpenCommit(ballot.DecisionIndex, row)
	}
	return nil
}

// hasLaterQueueCause reports whether history is in the queue because of a decision after decisionSequence.
func hasLaterQueueCause(history *wire.ClaimRow, decisionSequence uint64) bool {
	return history.QueueCause != "" && history.QueueSequence > decisionSequence
}

func (l *Ledger) indexFinalization(finalized *record.Finalization, recordIndex uint64, row, history *wire.ClaimRow) error {
	decisionIndex := row.Attempts[len(row.Attempts)-1].RecordIndex
	open, err := l.removeOpenCommit(decisionIndex)
	if err != nil {
		return err
	}
	if !hasLaterQueueCause(history, finalized.DecisionSequence) {
		history.QueueSequence = finalized.DecisionSequence
	}
	wasWaiting := open.IsWaiting
	if finalized.Open {
		open.IsWaiting, open.DissenterMask = false, 0
		for _, dissent := range finalized.Dissents {
			open.DissenterMask |= 1 << dissent.Replica
		}
		l.insertOpenCommit(decisionIndex, open)
	}
	if !wasWaiting {
		return nil
	}
	l.queueJournal.addChange(waitingCause, decisionIndex, recordIndex)
	if history.WaitingCount, history.FirstWaitingRecordIndex = history.WaitingCount-1, 0; history.WaitingCount == 0 {
		history.WaitingCents = 0
		return nil
	}
	nextIndex, err := l.findNextOpenCommit(finalized, history)
	if nextIndex != nil {
		history.FirstWaitingRecordIndex = *nextIndex
	}
	return err
}

// findNextOpenCommit returns the record index of the first open commit of history after the finalized one, or nil.
func (l *Ledger) findNextOpenCommit(finalized *record.Finalization, history *wire.ClaimRow) (nextIndex *uint64, err error) {
	err = l.visitOpenCommits(claim.GetOriginalID(finalized.ClaimID), history, finalized.DecisionSequence+1, func(recordIndex uint64) (isDone bool, err error) {
		nextIndex = &recordIndex
		return true, nil
	})
	return nextIndex, err
}

// closeOpenCommits applies the resolution at recordIndex, which ends every wait of its history.
func (l *Ledger) closeOpenCommits(originalID string, recordIndex uint64, history *wire.ClaimRow) error {
	firstSequence := history.FirstOpenSequence
	history.FirstOpenSequence, history.QueueSequence, history.WaitingCount, history.FirstWaitingRecordIndex, history.WaitingCents = 0, 0, 0, 0, 0
	return l.visitOpenCommits(originalID, history, firstSequence, func(decisionIndex uint64) (isDone bool, err error) {
		closed, err := l.removeOpenCommit(decisionIndex)
		if closed.GetIsWaiting() {
			l.queueJournal.addChange(waitingCause, decisionIndex, recordIndex)
		}
		return false, err
	})
}

// visitOpenCommits visits the record index of each open commit of a history from firstSequence on, until visit is done.
func (l *Ledger) visitOpenCommits(originalID string, history *wire.ClaimRow, firstSequence uint64, visit func(uint64) (isDone bool, err error)) error {
	if err := l.rows.CommitBatch(); err != nil {
		return err
	}
	const pageSize = 16
	for sequence := firstSequence; sequence <= history.DecidedCount; sequence += pageSize {
		indexes, err := listHistoryRecords(l.store, originalID, history, sequence, pageSize)
		if err != nil {
			return err
		}
		for _, recordIndex := range indexes {
			row, err := readOpenCommit(l.openCommits, recordIndex)
			isDone := false
			if row != nil {
				isDone, err = visit(recordIndex)
			}
			if isDone || err != nil {
				return err
			}
		}
	}
	return nil
}

// ReadMissingReplicas returns the replicas whose ballots the open commit at recordIndex lacks. It is empty for any other record.
func (v *View) ReadMissingReplicas(recordIndex uint64) (replicaset.Set, error) {
	row, err := readOpenCommit(v.openCommits, recordIndex)
	return replicaset.Set(row.GetMissingMask()), cmp.Or(err, v.checkRowVersion())
}
