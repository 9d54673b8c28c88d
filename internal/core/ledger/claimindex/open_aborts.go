package claimindex

import (
	"github.com/lorvane/quorate/claim"
	"github.com/lorvane/quorate/internal/protocol/wire"
)

// An abort that lacks ballots is open while a retry could repeat it, and then while the commit of that retry is open. Its
// row is an OpenCommitRow, which collects its late ballots. The row of the history lists it first, and then that of the commit.

// indexOpenAborts applies decided to the open aborts of history. It returns those that pass to decided if that is an open commit.
func (x *Index) indexOpenAborts(decided *claim.Decision, recordIndex uint64, history *wire.ClaimRow) (abortIndexes []uint64, err error) {
	abortIndexes, history.OpenAbortRecordIndexes = history.OpenAbortRecordIndexes, nil
	if decided.Ballots == nil || decided.Ballots.RepeatedAttempts == 0 {
		if err := x.closeAborts(abortIndexes); err != nil {
			return nil, err
		}
		abortIndexes = nil
	}
	if !decided.IsCommit() {
		if history.OpenAbortRecordIndexes = abortIndexes; decided.AcceptsLateBallots() {
			row := newOpenRow(decided)
			row.IsAbort = true
			history.OpenAbortRecordIndexes = append(history.OpenAbortRecordIndexes, recordIndex)
			x.insertOpenCommit(recordIndex, row)
		}
		return nil, nil
	}
	for _, abortIndex := range abortIndexes {
		row, err := x.removeOpenCommit(abortIndex)
		if err != nil {
			return nil, err
		}
		row.RetryRecordIndex = &recordIndex
		x.insertOpenCommit(abortIndex, row)
	}
	return abortIndexes, nil
}

func (x *Index) closeAborts(abortIndexes []uint64) error {
	for _, abortIndex := range abortIndexes {
		if _, err := x.removeOpenCommit(abortIndex); err != nil {
			return err
		}
	}
	return nil
}

// updateMissingEarlier follows a late ballot on an abort that the open commit at retryIndex repeats.
func (x *Index) updateMissingEarlier(retryIndex uint64) error {
	retry, err := x.removeOpenCommit(retryIndex)
	if err != nil {
		return err
	}
	retry.MissingEarlierMask = 0
	for _, abortIndex := range retry.AbortRecordIndexes {
		aborted, err := x.ReadOpenCommit(abortIndex)
		if err != nil {
			return err
		}
		retry.MissingEarlierMask |= aborted.GetMissingMask()
	}
	x.insertOpenCommit(retryIndex, retry)
	return nil
}
