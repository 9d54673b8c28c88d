package auditlog

import (
	"errors"

	"github.com/lorvane/quorate/internal/core/rules"
)

// A decision's time follows the ordering of its claim, and thus the submission of every claim before that one in the
// audit log. A decision before the horizon therefore proves that all of them may be dropped, under any rules version.
// Its tally follows its claim and is retained, so a node that fetches the audit log finds the same proof as its peers.

// findDecidedSize returns the audit log index after the newest claim that was decided before the horizon, or minSize
// if that is higher. All tallies of such claims must be closed. One that the node lacks can only lower the result.
func (l *Log) findDecidedSize(minSize, expiredRecordCount uint64) (uint64, error) {
	// The decision of a claim that raises size is not older than entry size-1. An entry after a gap gives a later time.
	size, log := minSize, l.log.GetReader()
	minTimeMs, err := l.readMaxPreviousTime(size)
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
		stored, err := l.ReadTally(count - 1)
		if index := stored.GetClaimLocation().GetArchiveIndex(); err == nil && index >= size {
			size = index + 1
			minTimeMs, err = l.readMaxPreviousTime(size)
		}
		if err != nil && !errors.Is(err, ErrNotStored) {
			return 0, err
		}
	}
	return size, nil
}

// hasPredecessorCounts reports whether the last decision or activation among the first recordCount records
// proves that later audit log entries have a NeededPredecessorCount.
func (l *Log) hasPredecessorCounts(recordCount uint64) (bool, error) {
	for log := l.log.GetReader(); recordCount > 0; recordCount-- {
		switch entry, err := log.ReadEntry(recordCount - 1); {
		case err != nil:
			return false, err
		case entry.Rules != nil:
			return rules.GetNearestDefinition(entry.Rules.Version).Ledger.RetainsOpenClaims, nil
		case entry.Decision != nil:
			return rules.GetNearestDefinition(entry.Decision.RulesVersion).Ledger.RetainsOpenClaims, nil
		}
	}
	return false, nil
}
