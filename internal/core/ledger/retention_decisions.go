package ledger

import (
	"cmp"
	"errors"
	"sort"
)

// A decision's time follows the ordering of its claim, and thus the submission of every claim before that one in the
// archive. A decision before the horizon therefore proves that all of them may be dropped, under any rules version.
// Its tally follows its claim and is retained, so a node that fetches the archive finds the same proof as its peers.

// findDecidedArchiveSize returns the archive index after the newest claim that was decided before the horizon, or minSize
// if that is higher. All tallies of such claims must be closed. One that the node lacks can only lower the result.
func (a *archive) findDecidedArchiveSize(minSize, expiredRecordCount uint64) (uint64, error) {
	// The decision of a claim that raises size is not older than entry size-1. An entry after a gap gives a later time.
	size, log := minSize, a.log.GetReader()
	minTimeMs, err := a.readMaxPreviousTime(size)
	if err != nil {
		return 0, err
	}
	for count := expiredRecordCount; count > 0; count-- {
		entry, err := log.ReadEntry(count - 1)
		if err != nil || entry.GetTime().UnixMilli() < max(1, minTimeMs) {
			return size, err
		}
		if entry.Decision == nil {
			continue
		}
		stored, err := a.readArchivedTally(count - 1)
		if index := stored.GetClaimLocation().GetArchiveIndex(); err == nil && index >= size {
			size = index + 1
			minTimeMs, err = a.readMaxPreviousTime(size)
		}
		if err != nil && !errors.Is(err, ErrNotArchived) {
			return 0, err
		}
	}
	return size, nil
}

// countExpiredRecords returns the number of records whose time precedes the horizon.
func (a *archive) countExpiredRecords() (count uint64, err error) {
	log := a.log.GetReader()
	count = uint64(sort.Search(int(log.GetLogSize()), func(index int) bool {
		entry, readErr := log.ReadEntry(uint64(index))
		err = cmp.Or(err, readErr)
		return err != nil || entry.GetTime().UnixMilli() >= a.state.RetentionHorizonMs
	}))
	return count, err
}

// hasPredecessorCounts reports whether the last decision or activation among the first recordCount records
// proves that later archive entries have a NeededPredecessorCount.
func (a *archive) hasPredecessorCounts(recordCount uint64) (bool, error) {
	for log := a.log.GetReader(); recordCount > 0; recordCount-- {
		switch entry, err := log.ReadEntry(recordCount - 1); {
		case err != nil:
			return false, err
		case entry.Rules != nil:
			return getNearestRules(entry.Rules.Version).Ledger.RetainsOpenClaims, nil
		case entry.Decision != nil:
			return getNearestRules(entry.Decision.RulesVersion).Ledger.RetainsOpenClaims, nil
		}
	}
	return false, nil
}
